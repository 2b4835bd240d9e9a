# R22: A receipt from a lost disk went on counting

Found by an independent tester of the promises (a model).

## How it showed

A stamp was issued with 3 copies of which there were 2, and none was made again.

## Cause

An attempt that was still open kept its receipts when their holder restarted.

## Fix

They are dropped when the holder says that it may have less, and it is asked again.

## Test

In `src/device/log`: `NearDebt.AReceiptFromADiskThatIsLostBeforeTheIssueDoesNotCount`.
