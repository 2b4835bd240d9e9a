# V29: A finding showed mesh time as UTC

Found by an independent tester of the inquiry (a model) and an independent tester of the promises (a model).

## How it showed

"First witnessed at" had a `Z`, and was a day wrong.

## Cause

It formatted a receipt's mesh time as UTC.

## Fix

It says "by the mine's clock".

## Test

`tests/inquiry/test_timescales.py`: `test_a_finding_does_not_call_the_mines_clock_utc`.
