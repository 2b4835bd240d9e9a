# T443: A chip that steps in a blackout

Found by an independent tester of suspected faults (a model).

## How it showed

Emulated chips that stepped by 250 ms while off made intervals miss by over 100 ms.

## Cause

A blackout is timed by the edge of the tick, with 8 ms allowed for a step. A longer rated tick did not change that.

## Fix

Partly fixed: a rated tick that is longer than the chip's allows for steps of the difference. At the default it is open, and no rule can close it but one.
A chip that steps by 250 ms in a blackout of 10 s reads, ever after, just as a steady one does after 10.25 s. So the answer must hold both, for any step up to a tick.
That is a second of doubt after every short blackout with no feed, which takes an hour to close. No real chip is known to step so far.

That rule was then built, as [a patch](../../../experiments/time/steps-of-a-tick.patch) to commit `3ab60a09`. The case passed, once. But `time/blackout_of_an_hour_stays_wide.py` was ±187 ms after eight minutes, where it is owed 200 µs. Every real mine would pay that, so it was not kept.

## Test

Open: `suspects/coarse_trim_shifts_the_time.py`
