# C31: A stalled leap list stops the time

Found by an independent tester of the clients (a model).

## How it showed

The file that `MESHTIME_LEAP_LIST` named stalled for 13 s, and the device was unsynchronized.

## Cause

The list is read again every second, on the thread that keeps the time.

## Fix

The daemon reads the lists on a thread of its own, and waits at most 2 s for them as it starts.

## Test

`tests/bugs/host/stalled_leap_list.py`

## Cost

One more thread, which wakes about once a second.
