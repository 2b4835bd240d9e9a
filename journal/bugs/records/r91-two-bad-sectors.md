# R91: Two bad sectors passed for a failed disk

Found by an independent tester of these fixes (a model).

## How it showed

With its first or last sector bad, and one more, a store was never salvaged. The device gave no stamp or time.

## Cause

A sector counted as bad only if one fixed byte, the file's first or last, could be read meanwhile.

## Fix

Eight bytes across the file are tried, and one that never fails is enough.

## Test

In `src/host/store`: `StoreTest.BadSectorsAtBothEndsAndBetweenCostOnlyTheirRows`.
