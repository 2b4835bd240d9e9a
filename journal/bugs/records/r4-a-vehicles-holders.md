# R4: A vehicle's holders were never replaced

Found by a reviewer of the records (a model).

## How it showed

A parked vehicle's holders lost their disks in turn, or went out of hearing, and 20 of 20 stamps were lost.

## Cause

No device told a vehicle that it had restarted, and a vehicle never gave a holder up.

## Fix

For a minute after a start a device asks vehicles too. A vehicle gives up a holder that has been silent for two minutes, if it still hears a neighbour that it
heard then.

One that moves on cannot tell a destroyed holder from one that is out of reach, and must not copy its whole history at each stop. So each 30 minutes it takes
256 entries in turn that no archive has, and whose holders it has not met in that time, and copies them where it is. A vehicle on a regular round meets its
holders, and copies nothing.

## Test

In `src/device/log`: `NearDebt.AParkedVehicleReplacesHoldersThatLoseTheirDisksOrFallSilent`, `.AVehicleThatHasMovedOnReplacesHoldersThatAreDestroyed` and
`.AVehicleThatKeepsMeetingItsHoldersCopiesNothingAgain`.

## Cost

At most 512 entries an hour go out again. A long history that no archive has takes as many hours.
