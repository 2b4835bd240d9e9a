# R60: A lone device never stamped keyed events

Found by an independent tester of these fixes (a model).

## How it showed

A device with a sound disk restarted out of reach, and issued no keyed stamp in 11 minutes.

## Cause

A disk with no entries was taken for an empty one, and that waited without end for a neighbour. This came with the first fix of R10.

## Fix

The timekeeper's state shows that a disk is not empty, and the owner's row is written with it. An empty disk waits ten minutes at most.

## Test

In `src/device/log`: `RetryKey.ADeviceThatIsAloneStampsAtOnceOnASoundDiskAndInTheEndOnAnEmptyOne`.
