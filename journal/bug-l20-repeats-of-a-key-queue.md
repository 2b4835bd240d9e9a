# L20: Repeats of a key queue

Found by an independent tester of the core (a model).

## How it showed

Nobody heard the device, and a client repeated its key six times, 3 s apart. A seventh request took 122 s, where about 20 is promised.

## Cause

Requests with one key are taken up one at a time, and each starts a flight with 20 s of its own.

## Fix

The case passes since a neighbour that does not hear the device stops being its peer within seconds (R3), so the flights end early.
The queue itself is still there. All that wait on the key should get the first one's result.

## Test

`tests/bugs/records/repeats_of_a_key_share_one_wait.py`
