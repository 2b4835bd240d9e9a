# L21: Get denies a stamp in doubt

Found by an independent tester of the core (a model).

## How it showed

The stamp's error said to get it by its id. `get` gave the refusal that an unused id gets, while both neighbours held the record.

## Cause

`get` reads only the disk, and the rows wait in the disk's queue.

## Fix

Open: no fix has been tried. It should answer in doubt.

## Test

`tests/bugs/records/get_of_a_stamp_in_doubt.py`
