# L22: Refused when memory is short

Found by an independent tester of the clients (a model).

## How it showed

With 150 MB of address space, 11,968 of 16,384 events were reported as refused, and were in the log.

## Cause

Any exception in the call marks every event as refused, whatever had been sent.

## Fix

Open: no fix has been tried. What was sent should be in doubt.

## Test

`tests/bugs/host/batch_with_little_memory.py`
