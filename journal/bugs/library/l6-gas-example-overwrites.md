# L6: the gas example died at a restart, and overwrote its readings

Found by an independent tester of the clients (a model). 3 of 6 printed stamps lost their reading.

## Cause

It caught no error, and numbered its files from 0.

## Fix

It saves the reading first, retries under one key, numbers on from its files, and saves receipts. The miniSEED example appends, for the same reason.

## Test

`tests/bugs/host/examples_under_faults.py`.

The case starts the whole mine. A lone device with an empty disk leaves keyed events in doubt for ten minutes (R10), where the released programs stamped them.

## Cost

None.
