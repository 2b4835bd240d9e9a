# R17: `collect --free` erased receipts that it never archived

Found by an independent tester of the promises (a model) and an independent tester of the operator's tools (a model).

## How it showed

With no fault, one stamp lost both of its witnesses at each visit.

## Cause

Receipts are written lazily, so the newest entry was read without them, and acknowledged all the same.

## Fix

The collector reads the device's counter before it asks it to write all out. An entry of the 30 s before that, or later, is acknowledged only once the
archive has two receipts for it. Older ones with fewer are freed, or a device that is alone could never make room.

## Test

`tests/bugs/inquiry/freeing_keeps_receipts.py`
