# V53: A whole copy did not clear one that was cut short

Found by a tester of the fix of V18 (a model).

## How it showed

Every stamp was there, and the archive stayed NOT SOUND.

## Cause

The fix knew an archive by its root, which differs for a damaged copy.

## Fix

An archive is known by its path and its first source, which stays as it grows. A line that an earlier release wrote goes by its path, as it did.

## Test

`tests/inquiry/test_coverage.py`: `test_a_whole_copy_of_the_same_archive_clears_one_that_was_cut_short`.
