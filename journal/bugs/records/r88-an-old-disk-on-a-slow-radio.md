# R88: An old disk on a slow radio stamped keys twice

Found by an independent tester of the core (a model).

## How it showed

On a sleeping radio with 16 channels, a key stamped again 15 s after a start on a backup, with every neighbour up. It did so 4 times in about 280.

## Cause

Keys waited only as long as the time does: 12 s from the first neighbour. Finding them all may take 32 s.

## Fix

Keys wait until at most one neighbour has yet to answer: 90 s for those that are heard, and the whole search for those that the disk names. A key that waits is
looked up again as entries come back. The tester's case passed, but it usually did before.

## Test

In `src/device/log`: `RetryKey.WaitsForNeighboursThatAreHeardButSlowToAnswerAnOldDisk`.

## Cost

On several channels, a restart beside two dead neighbours holds new keys for 32 s, not 12.
