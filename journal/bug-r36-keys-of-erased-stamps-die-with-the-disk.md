# R36: The keys of erased stamps die with their issuer's disk

Found by an independent tester of these fixes (a model), and by the long-life test.

## How it showed

20 keyed stamps were freed, and the device then got an empty disk. All stamped twice.

## Cause

Holders erase the entries that sign the keys, and nothing fetches keys from an archive.

## Fix

Open. Holders would have to keep the keys of what they erase, and give them back by a new exchange. That was designed, and not built:

- Without its entry a key is unsigned. One lying holder could then have an event that it can foresee called stamped, and so lose it. Two would have to agree, so both would have to survive.
- 65,536 keys take about 8 MB for each issuer, on disks that were freed because they were full.

Asking an archive for each new key needs a gateway in reach, and a collector's archive never is. To wait for that would stop keyed stamps for good after any
lost disk.

## Test

In `src/device/log`: `RetryKey.DISABLED_OfAFreedStampOutlastsAnEmptyDisk`.
