# C31: A stalled leap list stops the time

Found by an independent tester of the clients (a model).

## How it showed

The file that `MESHTIME_LEAP_LIST` named stalled for 13 s, and the device was unsynchronized.

## Cause

The list is read again every second, on the thread that keeps the time.

## Fix

Open: no fix has been tried. Another thread should read it.

## Test

`tests/bugs/host/stalled_leap_list.py`
