# L20: Repeats of a key queue

Found by an independent tester of the core (a model).

## How it showed

Nobody heard the device, and a client repeated its key six times, 3 s apart. A seventh request took 122 s, where about 20 is promised.

## Cause

Requests with one key are taken up one at a time, and each starts a flight with 20 s of its own.

## Fix

All requests that wait on a key for the same event get the first one's answer, unless that is a refusal. The case on daemons passes without this, as a
neighbour that does not hear the device soon stops being its peer (R3).

## Test

`tests/bugs/records/repeats_of_a_key_share_one_wait.py`

In `src/device/log`: `RetryKey.RepeatsThatWaitTogetherAreAnsweredTogether`.
