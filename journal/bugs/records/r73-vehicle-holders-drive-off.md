# R73: Vehicle holders drive off

Found by an independent tester of the records' fixes (a model).

## How it showed

The keys stamped twice. Version 0.3 does it too.

## Cause

Neighbours never name a vehicle as missed, so nobody is found to be missing.

## Fix

A vehicle that is asked for a receipt by a fixed device says so at once in its list of neighbours, and to those that it meets for ten minutes. They name it to
that device if it loses its disk. See [who may hold a retry key](../../records/who-may-hold-a-retry-key.md).

The first version named every vehicle that passed while the device was unheard. An independent tester of these fixes (a model) showed that two vehicles passing
a device that was off for a new disk then kept its keys in doubt for 601 s. It is 4 s again.

**Still open, under R68:** vehicles that take the copies where no neighbour hears them, and do not come back. The first version covered those that had passed on their way
there. But to the neighbours they are the same as vehicles that pass a device which is off, and that is every change of a disk on a haulage road.

## Test

`tests/bugs/records/vehicle_holders_drive_off.py`, and in `src/device/log`: `RetryKey.WaitsForVehiclesOnlyIfTheyHoldItsEntries`.
A second tester (a model) showed that a restart forgot the vehicles: `RetryKey.WaitsAfterAPowerCutForVehiclesThatHoldItsEntries`. What is left is in
`RetryKey.DISABLED_WaitsWhereNobodyInReachKnowsOfItsHolders`.
