# A device of 0.5 could not fetch its log from upgraded neighbours

Found by an independent tester of the fixes (a model).

## How it showed

In a mine that was being upgraded, a device of 0.5 lost its disk, and stamped a retry again beside the holders of the first try.

## Cause

Requests for entries had begun to need a seal, which 0.5 does not make.

## Fix

A neighbour in reach gets its own entries with no seal, unless it has sealed anything since its start. A device of 0.6 does so with its first question to each neighbour.

## Test

`tests/bugs/records/old_device_stamps_a_retry_again.py`. `Fetching.NeedsItsSendersSealWhichCountsOnce` shows that a stranger still gets nothing in the name of a device that seals.

## Cost

A stranger can read the copies of a device that is still on 0.5, as it could before, and those of any device in the second after that or its holder starts.
