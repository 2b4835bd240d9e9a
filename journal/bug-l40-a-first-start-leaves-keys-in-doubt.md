# L40: A first start leaves keys in doubt

Found by an independent tester of the records (a model), as part of R60.

## How it showed

The fix of R10 makes a device with an empty disk ask its neighbours before it takes a key as unused. Several cases that stamped on one lone new device
then hung.

## Cause

A first start cannot be told from a disk that was lost.

## Fix

Open: no fix has been tried. `roster keygen` could leave a mark that the first start removes, so that a key which has never signed need ask nobody.

## Test

`tests/bugs/records/keyed_stamp_at_a_first_start.py`
