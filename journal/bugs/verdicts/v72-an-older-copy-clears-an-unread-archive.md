# V72: An older copy clears an unread archive

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

The audit was SOUND, with a stamp absent. Version 0.3 cleared the fault by its path.

## Cause

The fix of V53 knew an archive by its first source, which every earlier state of it shares.

## Fix

Only a copy that is shown to be no older settles an unread volume. See [decision-unread-parts.md](../../archive/decision-unread-parts.md).

## Test

`tests/bugs/inquiry/older_copy_clears_an_unread_archive.py` and `tests/inquiry/test_any_sources.py`.
