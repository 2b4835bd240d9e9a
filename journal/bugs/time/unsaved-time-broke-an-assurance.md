# Withholding an unsaved time broke an assurance

Found by the sweep, on seven of its fixed seeds, once times had to be under a saved ceiling.

## Cause

A forecast counts on writes that are yet to come. If those were late or failed, and no neighbour's disk stood in, the device withheld a time that it had assured.

Four of the seeds had another cause, which I first took for the same. Any calendar that stepped forward was read as a pause of the counter, and ended the assurance.
That is now done only on hosts that watch their chips, and so can tell when the host has set one.

## Fix

An assurance that was given while the ceilings kept up is kept. The other choice was to forecast only as far as the device's own ceiling, which would take every GO from a device whose disk fails beside sound ones. It was not built.

## Test

`Sweep.FixedSeeds*` and the sweep's installed mines.

## Cost

If all nearby disks fail, up to one assurance of time is given unsaved. The known issues say so.
