# R144: After a lost disk, the newest keys are the ones dropped

Found by independent testers of the core and of the clients (models).

## How it showed

108,000 keyed stamps of several starts came back to an empty disk, and were freed. Of the 42,000 keys that were then dropped, most could be the latest start's, and those stamped twice.

## Cause

Keys were aged by the order in which their logs were last written, which after a restore is the order in which they came back.

## Fix

That order keeps pace with the times of the device's own stamps, and a log that comes back takes its place by them. One whose last entry has no time counts as newer than all that are back by then.
The row of the index keeps its format.

## Test

`ErasedKeys.OfLogsThatCameBackAreForgottenOldestFirst`, in `src/device/log`.
