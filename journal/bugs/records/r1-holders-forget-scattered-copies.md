# R1: Holders forgot scattered copies

Found by a reviewer of the records (a model).

## How it showed

With lossy air alone, 130 of 3,000 records came back after an empty disk, and 200 of 200 retry keys stamped twice. A dead issuer's holders uploaded
384 of 800.

## Cause

A set of places kept 48 ranges and dropped the shortest, in memory, in the index and in an archive's tally.

## Fix

Sets are exact. A statement lists at most 48 ranges of a set, says which places it covers, and the asker goes on from there. Keeping only the last
range, as a first sketch did, mended the restore but not the upload or the count.

The cost is a longer row in the index. One with over 256 ranges is saved that many times more seldom, and the next start finds what it lacks in the
log's own rows.

## Test

In `src/device/log`: `Scattered.*`, `RangeSet.ItForgetsNothingHoweverScattered`.
