# V79: A stray store hides packed disks

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

It is what the fix of V55 left. Version 0.3 does it too.

## Cause

The store makes that folder a device's, in which other files are expected.

## Fix

Open: no fix has been tried. 

## Test

`tests/bugs/inquiry/stray_store_hides_packed_disks.py`
