# R16: A salvage was not told to the log

Found by an independent tester of the records (a model) and an independent tester of the promises (a model).

## How it showed

After one bad sector under a running daemon, 13 keys stamped twice. Of 100 later stamps none came back, as they were written without their evidence.

## Cause

The store mended itself and answered as if the lost rows had never been.

## Fix

Every result carries a count of losses. When it rises, the log counts its keys against the index and writes missing ones again, reads all entries
without a pause, and saves its index. A write that was out then gets its evidence before its client hears. New keys wait for lost entries only if a
neighbour may have them: waiting for all kept a lone device in doubt for ten minutes.

The long-life test found one more way: an entry whose evidence came back with another's repair got no keys.

## Test

In `src/device/log`: `RetryKey.OutlastsRowsThatARunningDiskLoses`, `Salvage.*`, `LongLife`.
