# R87: `get` counted dead holders for 11 s

Found by an independent tester of the records (a model).

## How it showed

`get` said 3 copies for 11 s after both holders were killed.

## Cause

A neighbour stays in reach for that long.

## Fix

A holder counts only if it was heard in the last five beacons, or 3 s. Any count is of the past, and one that asked the holders would make `get` wait on the
radio.

## Test

In `src/device/log`: `NearDebt.GetDoesNotCountHoldersThatHaveFallenSilent`.
