# R73: Vehicle holders drive off

Found by an independent tester of the records' fixes (a model).

## How it showed

The keys stamped twice. Version 0.3 does it too.

## Cause

Neighbours never name a vehicle as missed, so nobody is found to be missing.

## Fix

Open: no fix has been tried. 

## Test

`tests/bugs/records/vehicle_holders_drive_off.py`
