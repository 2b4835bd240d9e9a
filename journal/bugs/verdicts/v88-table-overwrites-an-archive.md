# V88: A table could be written over an archive that had lost its mark

Found by a tester of the inquiry's fixes (a model).

## How it showed

`timeline --csv ARCHIVE/sources` replaced the list of sources.

## Cause

Three places each had their own test for an archive, and the guard's needed `format`.

## Fix

The guard and `collect` share one, which takes any of an archive's own files beside its logs. A stray file named `format`, such as a C++ header on a whole disk, is no archive.

## Test

`test_no_table_is_written_over_an_archive_that_has_lost_its_mark` in `tests/inquiry/test_any_sources.py`.
