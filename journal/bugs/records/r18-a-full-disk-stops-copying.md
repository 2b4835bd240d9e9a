# R18: A full disk stopped copying

Found by an independent tester of the records (a model).

## How it showed

Of 20 stamps that were issued in a cut, none had a copy 90 s after the heal.

## Cause

Near and far copies waited while the issuer's disk failed.

## Fix

They go on. Receipts wait in memory, up to 4,096 rows, and are written by themselves so that they fail no other write.

## Test

In `src/device/log`: `FullDisk.StampsThatWereIssuedAloneAreStillCopiedNearAndFar`, `FullDisk.ReceiptsOutlastAFailedWrite`.
