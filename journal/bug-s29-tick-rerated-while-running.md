# S29: A re-rated tick does not reach the chip until a restart

Found by a tester of the fixes (a model). The roster's tick was mended from 100 ms to a second under running daemons. After a power cut the mine had no time.

## Cause

T1's fix chooses the calendar's clock once for each start, and a tick under a second rules the chip out.

## Fix

Open. A daemon that started again by itself passed this case, but another tester (a model) showed that it broke an assurance of `wait` after 0.5 s, and
that a device with a full disk started 919 times in 80 s. That was undone, and `status` advises the restart. The device would have to take a new
`CalendarBase` while it runs.

## Test

`tests/bugs/host/tick_rerated_while_running.py`, which is expected to fail.
