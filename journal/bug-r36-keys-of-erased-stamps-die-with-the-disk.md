# R36: The keys of erased stamps die with their issuer's disk

Found by an independent tester of these fixes (a model), and by the long-life test.

## How it showed

20 keyed stamps were freed, and the device then got an empty disk. All stamped twice.

## Cause

Holders erase the entries that sign the keys, and nothing fetches keys from an archive.

## Fix

Open: no fix has been tried.

## Test

In `src/device/log`: `RetryKey.DISABLED_OfAFreedStampOutlastsAnEmptyDisk`.
