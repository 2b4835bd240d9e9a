# R147: After a restart, an empty disk waits for strangers

Found by an independent tester of the core (a model). The fix of R111 caused it.

## How it showed

A device got an empty disk while two devices beyond its reach were off, and restarted. Keyed events stayed in doubt for good, though both came back.

## Cause

Its neighbours had named the two as missing, and it saved them as neighbours of its own. Only an answer or a revocation ended that wait, and it could never hear them. It also named them to others as missing.

## Fix

It saves each name under the neighbour that gave it. That neighbour can take it back, as it can before a restart, and no other can. R163 has the names that nobody can take back.

## Test

`RetryKey.DoesNotWaitAfterARestartForThoseThatOnlyItsNeighboursHaveMissed`, in `src/device/log`.
