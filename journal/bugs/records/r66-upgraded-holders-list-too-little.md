# R66: Upgraded holders listed too little

Found by an independent tester of these fixes (a model).

## How it showed

Just after an upgrade, 436 of 800 scattered records did not come back to an empty disk.

## Cause

A row of version 3 had forgotten ranges (R1), and was taken as whole until the log had been scrubbed.

## Fix

A log whose old row has 24 ranges or more is read through at the first start. The device gives no time until that is done.

## Test

In `src/device/log`: `Upgrade.AHolderListsAtOnceWhatItsOldIndexHadForgotten`.
