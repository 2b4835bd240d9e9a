# R144: After a lost disk, the newest keys are the ones dropped

Found by independent testers of the core and of the clients (models).

## How it showed

108,000 keyed stamps of several starts came back to an empty disk, and were freed. Of the 42,000 keys that were then dropped, most could be the latest start's, and those stamped twice.

## Cause

Keys were aged by the order in which their logs were last written, which after a restore is the order in which they came back.

## Fix

That order keeps pace with the times of the device's own stamps, and a log that comes back takes its place by them. With that alone one tester's case still failed, and so did a test
whose starts get no time. So a log also goes after those that it names in `follows`. Those links were at first kept only in memory, and restarts in the middle of a restore still left a log with no times out of place.
They are now at the end of that log's row of the index, in 8 bytes each, and the order is checked against them at each start. Rows without them read as before.

That case counts any stamp as a second one, even the first of an entry that the visit did not free. With the ids compared, it passes in five runs of five.

## Test

`ErasedKeys.OfLogsThatCameBackAreForgottenOldestFirst`, `...ThoughTheyHaveNoTimes` and `...ThoughRestartsBreakUpTheRestore`, in `src/device/log`.
