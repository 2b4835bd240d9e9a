# V33: A unit from another mine got sound devices faulted

Found by an independent tester who followed other projects' bug reports (a model).

## How it showed

Its store gave 30 to 40 `damaged` faults under the names of the devices that had those numbers.

## Cause

Its logs were taken for forged copies of this mine's.

## Fix

`collect` leaves out a log whose ends name another authority, counts it, and exits 1.

## Test

`tests/inquiry/test_coverage.py`: `test_the_logs_of_another_mine_put_no_fault_on_this_ones_devices`.
