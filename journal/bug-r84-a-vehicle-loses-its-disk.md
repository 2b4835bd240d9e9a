# R84: A vehicle that loses its disk stamps keys twice

Found by an independent tester of these fixes (a model).

## How it showed

A vehicle stamped, drove on, and restarted on an empty disk two hops from its holders. The key stamped again at once.

## Cause

Its holders can be anywhere that it has been, and those that it meets know nothing of them.

## Fix

Open, and not tried. No number of answers shows that it has heard them all. A wait of ten minutes would help only if it drove past them meanwhile, and would
stop keyed stamps on every vehicle with a new disk.

## Test

In `src/device/log`: `RetryKey.DISABLED_OfAVehicleOutlastsAnEmptyDiskAwayFromItsHolders`.
