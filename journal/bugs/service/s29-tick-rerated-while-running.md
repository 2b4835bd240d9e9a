# S29: A re-rated tick does not reach the chip until a restart

Found by a tester of the fixes (a model). The roster's tick was mended from 100 ms to a second under running daemons. After a power cut the mine had no time.

## Cause

T1's fix chooses the calendar's clock once for each start, and a tick under a second rules the chip out.

## Fix

The host always follows its chip, and tells the device the chip's tick. The device relies on it only while the roster allows for that, so a new rating takes effect at once, either way.

A daemon that started again by itself also passed this case. But another tester (a model) showed that it broke an assurance of `wait` after 0.5 s, and that a device with a full disk started 919 times in 80 s.

## Test

`tests/bugs/host/tick_rerated_while_running.py`, `DurableState.AChipThatIsCoarserThanItsRatingCountsFromWhenItIsRatedAnew`
