# R71: Doubt on a failing disk stamps twice

Found by an independent tester of the records' fixes (a model).

## How it showed

The keys stamped twice. Version 0.3 does it too.

## Cause

The mark that a log has unwritten entries is written alone, but the entry goes to the neighbours whether or not that succeeded.

## Fix

Open: no fix has been tried. 

## Test

`tests/bugs/records/doubt_on_a_failing_disk_stamps_twice.py`
