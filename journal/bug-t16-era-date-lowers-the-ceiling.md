# T16: An era signed on a slow clock turns time back

Found by an independent tester of timekeeping (a model).

## How it showed

Seven devices with good disks went back by 16 to 51 s.

## Cause

The signer's date was taken for a bound on when the device last ran.

## Fix

That branch is gone. The cost: an era that is begun within ten minutes of a blackout starts up to 11 minutes ahead of true time, in a mine with feeds as in one without. The first case moved by +544 s.

## Test

`DurableState.TheDateOfAnEraLowersNoCeiling`
