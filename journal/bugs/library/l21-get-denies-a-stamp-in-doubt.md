# L21: Get denies a stamp in doubt

Found by an independent tester of the core (a model).

## How it showed

The stamp's error said to get it by its id. `get` gave the refusal that an unused id gets, while both neighbours held the record.

## Cause

`get` reads only the disk, and the rows wait in the disk's queue.

## Fix

`get` answers "in doubt" for an entry that is held up, and for one of an earlier start while the disk may still get that back.

## Test

`tests/bugs/records/get_of_a_stamp_in_doubt.py`

In `src/device/log`: `Refusal.IsNotGivenByGetForAStampThatIsHeldUpOrMayComeBack`.
