# R20: The last neighbour got no copy

Found by an independent tester of the records (a model).

## How it showed

Both holders of 20 stamps were destroyed. After 12 minutes the one neighbour left had none.

## Cause

A holder was given up only with two others in reach, and with one, whatever any holder had was skipped.

## Fix

One neighbour in reach for a minute is enough, and only what that one has is skipped. Entries that stay short of copies for two minutes make the mine
unhealthy.

## Test

In `src/device/log`: `NearDebt.TheLastNeighbourGetsWhatDestroyedHoldersHadAndTheRestIsReported`.
