# R82: Late receipts reached no archive

Found by an independent tester of the records (a model), by reading.

## How it showed

A gateway that was cut off archived its own stamp, and got receipts after the heal. The archive never had them.

## Cause

An entry that an archive had was owed to it no more.

## Fix

An entry that had fewer than two receipts and gains one is owed to the archives again. A batch that was read before they came does not count. Receipts of
holders that only replace others are not sent, as one lost holder would send a whole history up again.

## Test

In `src/device/log`: `FirstReceipts.ReachTheArchivesThoughTheEntryIsThereAlready`.
