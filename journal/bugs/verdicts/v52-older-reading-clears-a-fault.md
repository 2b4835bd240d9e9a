# V52: An older reading cleared a later fault

Found by a tester of the fix of V18 (a model).

## How it showed

Merging last week's archive made the audit SOUND, with 1 of 8,001 stamps.

## Cause

Readings went by their place in the list.

## Fix

They go by their dates.

## Test

`tests/inquiry/test_coverage.py`: `test_a_device_that_was_cut_short_is_cleared_only_by_reading_that_device`.
