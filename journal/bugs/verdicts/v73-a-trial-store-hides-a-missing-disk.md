# V73: A trial store hides a missing disk

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

It is what the fix of V33 left. Version 0.3 does it too.

## Cause

Intake takes a store's owner for a collected disk, and ignores the authority in the owner's row.

## Fix

A store stands for a device's disk only if it names this mine's authority. One of an earlier release names none, so its logs decide. The line of sources goes by the same answer, so such a store
cannot clear the real device's `unread` either.

## Test

`tests/bugs/inquiry/trial_store_hides_a_missing_disk.py`
