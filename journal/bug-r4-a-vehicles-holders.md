# R4: A vehicle's holders were never replaced

Found by a reviewer of the records (a model).

## How it showed

A parked vehicle's holders lost their disks in turn, or went out of hearing, and 20 of 20 stamps were lost.

## Cause

No device told a vehicle that it had restarted, and a vehicle never gave a holder up.

## Fix

For a minute after a start a device asks vehicles too. A vehicle gives up a holder that has been silent for two minutes, if it still hears a neighbour
that it heard then. One that moves on does not: it would copy its whole history again at each stop.

## Test

What is still open is in `NearDebt.DISABLED_AVehicleThatHasMovedOnReplacesHoldersThatAreDestroyed`.

In `src/device/log`: `NearDebt.AParkedVehicleReplacesHoldersThatLoseTheirDisksOrFallSilent`.
