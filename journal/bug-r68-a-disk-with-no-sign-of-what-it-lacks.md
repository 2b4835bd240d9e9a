# R68: A disk with no sign of what it lacks

It is what remains of R10, which a reviewer of the records (a model) found.

## How it showed

A device restarted out of reach, with an old disk or after one that took no writes. A key whose stamp only the neighbours had stamped again.

## Cause

Nothing on such a disk tells it from a sound one.

## Fix

Open: no fix has been tried. Waiting after every start would stop keyed stamps on each sound device that restarts behind a fall.

## Test

In `src/device/log`: `RetryKey.DISABLED_WaitsOnADiskThatShowsNoSignOfWhatItLacks`.
