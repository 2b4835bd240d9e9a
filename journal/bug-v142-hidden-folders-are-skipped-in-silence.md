# V142: Hidden folders are skipped in silence

Found by an independent tester of the inquiry (a model), as two leads.

## How it showed

`collect` said that all was read in full, beside a renamed or packed store in a hidden folder, or a `lost+found` that it could not read.

## Cause

In a hidden folder it took sources, but dropped what it would have named.

## Fix

It names the same there as elsewhere, but for the trash and a desktop's caches. Every ext4 disk has a `lost+found` that only root can read, so to name them all would fail every other user.
One whose date of change is its date of birth was never used, and is left out. `debugfs` shows that `mke2fs` leaves it so.

## Test

`test_what_may_hold_a_disk_is_named_in_a_hidden_folder_too` in `tests/inquiry/test_any_sources.py`, and `tests/bugs/inquiry/closed_folders_are_not_empty.py`.
