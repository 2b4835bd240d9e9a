# L22: Refused when memory is short

Found by an independent tester of the clients (a model).

## How it showed

With 150 MB of address space, 11,968 of 16,384 events were reported as refused, and were in the log.

## Cause

Any exception in the call marks every event as refused, whatever had been sent.

## Fix

Once anything has been sent, no exception leaves the batch: each event keeps its outcome, and those that await a reply are in doubt. Where there is no
room for a message, it is one that needs no allocation.

## Test

`tests/bugs/host/batch_with_little_memory.py`

## Cost

None.
