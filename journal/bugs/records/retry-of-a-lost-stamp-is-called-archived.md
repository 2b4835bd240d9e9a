# A retry of a lost stamp was called archived

Found by an independent tester of the core (a model).

## How it showed

The client was told not to repeat an event that no archive had.

## Cause

Any erased entry counted as archived.

## Fix

It counts only while an archive or a collector is still known to have it. Otherwise the event is stamped anew.

## Test

`tests/bugs/records/retry_of_a_lost_stamp_is_called_archived.py`.

## Cost

None.
