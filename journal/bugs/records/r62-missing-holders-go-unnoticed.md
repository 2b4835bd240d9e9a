# R62: An empty disk did not notice that its holders were away

Found by an independent tester of these fixes (a model).

## How it showed

20 of 20 keys stamped twice, where each holder was heard by only one other neighbour, and again where the others had restarted too.

## Cause

Two neighbours had to miss each holder, and a neighbour forgot whom it knew when it restarted.

## Fix

Two neighbours must each miss somebody. Each device saves its list of neighbours with its other writes.

## Test

In `src/device/log`: `RetryKey.WaitsForHoldersOnEitherSideThatOneNeighbourEachMisses`, `RetryKey.WaitsForHoldersThatAreSlowToComeBackFromAPowerCut`.
