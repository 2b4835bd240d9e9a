# R72: An old store found on a full disk

Found by an independent tester of the records' fixes (a model).

## How it showed

The fix of R64 missed it. Version 0.3 does it too.

## Cause

`newest-row` is forgotten as soon as the loss is reported, before the mark is on the disk.

## Fix

Open: no fix has been tried. It should stay until a commit succeeds.

## Test

`tests/bugs/records/old_store_found_on_a_full_disk.py`
