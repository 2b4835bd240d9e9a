# V142: Hidden folders are skipped in silence

Found by an independent tester of the inquiry (a model), as two leads.

## How it showed

`collect` said that all was read in full, beside a renamed or packed store in a hidden folder, or a `lost+found` that it could not read.

## Cause

In a hidden folder it took sources, but dropped what it would have named.

## Fix

It names the same there as elsewhere, but for the trash and a desktop's caches. It names every `lost+found` that it cannot read.

The first fix left out one whose date of change was its date of birth, as `mke2fs` leaves it. An independent tester of the operator's tools (a model) showed that `e2fsck` changes neither date when it puts a store there.
Nothing that another user can see tells a used one from an empty one, so that exception was deleted.

Cost: every ext4 disk has such a folder, so `collect` of a whole mounted disk exits 1 unless root runs it. It still takes all else, and the archive gets no fault.

## Test

`test_what_may_hold_a_disk_is_named_in_a_hidden_folder_too` in `tests/inquiry/test_any_sources.py`, and `tests/bugs/inquiry/closed_folders_are_not_empty.py`.
