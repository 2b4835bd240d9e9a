# V87: A device that was alone was said to have stopped

Found by a tester of the inquiry's fixes (a model).

## How it showed

After 500 s alone, with its disk read whole, it was `uncovered`.

## Cause

Only trails with a time showed how long it had run.

## Fix

Each later trail of that start counts for 20 s. They are counted, and not measured by the counter, so that a step cannot hide an early reading.

## Test

`test_a_device_that_stays_alone_has_its_stamps_estimated_and_listed` in `tests/inquiry/test_counters.py`.
