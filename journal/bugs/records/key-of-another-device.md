# After a merge, a retry key found another device's stamp

Found by an independent tester of the operator's tools (a model).

## How it showed

Two devices had one number until a merge. The one that kept it answered a new keyed event with the other's record, and logged nothing.

## Cause

A device takes all logs under its number for its own, and indexed their keys.

## Fix

Entries whose key has an heir are not indexed, and are passed over if an earlier version has indexed them.

## Test

`tests/bugs/records/key_is_answered_by_another_device.py`.

## Cost

None.
