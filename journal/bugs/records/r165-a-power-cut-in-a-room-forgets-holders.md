# R165: A power cut in a room forgets an empty disk's holders

Found by an independent tester of the clients (a model). The fix of R147 caused it.

## How it showed

In a room of twenty, an empty disk had waited ten minutes for its two holders. The power failed, and the key stamped twice.

## Cause

Neighbours saved only 16 of those that the device used to hear, and missed the rest themselves for only ten minutes. The device took that silence for a retraction.

## Fix

R163's fix ends the retraction. With it alone the key still stamped twice if the power failed first, and the empty disk came over ten minutes later. So the rest of each list is saved too.
A neighbour also remembers only 16 that have left a list. It now forgets first those that it hears itself, which no test shows.

## Test

`RetryKey.WaitsInARoomOfTwentyForHoldersThatHaveBeenOffSinceBeforeAPowerCut`, in `src/device/log`.

## Cost

The row of neighbours is longer where they hear more than 16. It has 64 items, so among more than 32 such neighbours some lists are still cut short.
