# V18: Sources were known by their path

Found by three independent testers (models).

## How it showed

A second device or archive at the same path erased the first one's fault. A fault stayed after that device's disk was read whole.

## Cause

The latest reading of a path stood for all of them.

## Fix

A source's kind names its device. A running device's fault is cleared by a whole reading of that device or its disk, and any other's only by the same kind,
path and digest.

## Test

`tests/inquiry/test_coverage.py`: `test_a_whole_archive_does_not_clear_a_damaged_one_that_was_at_its_path` and
`test_a_device_that_was_cut_short_is_cleared_only_by_reading_that_device`.
