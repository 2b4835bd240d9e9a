# R72: An old store found on a full disk

Found by an independent tester of the records' fixes (a model).

## How it showed

The fix of R64 missed it. Version 0.3 does it too.

## Cause

`newest-row` is forgotten as soon as the loss is reported, before the mark is on the disk.

## Fix

The store tells of a loss at every start, until the log says that its rows show what follows from it. Meanwhile `newest-row` names a row that does not exist.

Waiting for any commit, as first suggested, is not enough: the timekeeper's state or a roster can be written before the mark. A salvage had the same gap, and
has the same cure.

## Test

`tests/bugs/records/old_store_found_on_a_full_disk.py`, `StoreTest.ALossThatNoStartHasNotedIsToldAgainWhateverIsWritten` and
`RetryKey.TheDiskHearsThatALossIsNotedOnlyOnceThatIsWritten`.
