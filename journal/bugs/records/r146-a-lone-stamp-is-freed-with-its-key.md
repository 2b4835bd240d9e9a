# R146: A stamp that is freed behind a cut leaves its key on one disk

Found by an independent tester of the clients (a model).

## How it showed

A device stamped behind a cut, and was collected there with `--free`. Long after the cut had healed it lost its disk, and the key stamped twice.

## Cause

A collected entry is owed no copies, so no holder ever had the key.

## Fix

In a log with retry keys, an entry that no neighbour has stays until a later visit. It still goes at once if the disk is nearly full, as new events need the room, or if the device has never had a fixed neighbour.
That remainder is a part of R68.

## Test

`ErasedKeys.OfStampsThatWereCollectedBehindACutReachHolders`, in `src/device/log`.
