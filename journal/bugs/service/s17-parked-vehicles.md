# S17: Parked vehicles keep fixed neighbours out

Found by an independent tester under stress (a model).

## How it showed

Beside 36 vehicles, a device that restarted never got its time back, and stamped with one copy.

## Cause

Vehicles that have their sources never answer, but are always heard, so they kept all 24 places for strangers.

## Fix

They give way to a fixed device, and to a vehicle that calls. Proven vehicles give up one place at a time. A fixed device still serves at most 48 neighbours.

## Test

`Links.ParkedVehiclesDoNotKeepOutTheFixedNeighboursOfADeviceThatRestarts`
