# Withholding an unsaved time broke an assurance

Found by the sweep, on seven of its fixed seeds, once times had to be under a saved ceiling.

## Cause

A forecast counts on writes that are yet to come. If those were late or failed, and no neighbour's disk stood in, the device withheld a time that it had assured.

Four of the seeds had another cause, which I first took for the same. Any calendar that stepped forward was read as a pause of the counter, and ended the assurance.
That is now done only on hosts that watch their chips, and so can tell when the host has set one.

## Fix

At first, an assurance that was given while the ceilings kept up was simply kept, and a blackout could then turn 30 s back. Now a start waits 20 s past its ceiling, and a device gives and forecasts times only up to there.
A wait of 30 s was tried first, and made two tests of restarts late. The other choice was to forecast only as far as the device's own ceiling, which would take every GO from a device whose disk fails beside sound ones. It was not built.

## Test

`Restart.ATimeThatWasAssured*`, `FailedWrites.*`, `Sweep.FixedSeeds*` and the sweep's installed mines.

## Cost

After a blackout of under 68 s, the first time comes up to 20 s later. A device whose own disk fails lacks its forecast of 30 s for a few seconds in each 30.
