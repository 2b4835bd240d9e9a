# V30: A time of day landed on the wrong day

Found by an independent tester of the inquiry (a model) and an independent tester who followed other projects' bug reports (a model).

## How it showed

A minute with 57 events had none, with exit 0.

## Cause

The day was checked in one zone, and taken in another.

## Fix

The archive must lie on one day in the time's own zone, and `--from` on the same day in both its zone and that of `--to`. Otherwise the date is asked for.

## Test

`tests/inquiry/test_timescales.py`: `test_a_time_of_day_is_never_put_on_another_day_than_was_meant`.
