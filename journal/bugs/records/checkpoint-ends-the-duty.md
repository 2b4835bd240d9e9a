# A checkpoint took back the news of a dead disk, and a hung disk gave none

Found by an independent tester of the core (a model).

## How it showed

An issuer's disk died, and its holders dropped their duty 60 s later. A fall took the stamp. With a disk that hung, an alarm was in no archive after 200 s.

## Cause

Any sealed request without the flag meant that the disk was sound. And only a read that failed showed a dead disk.

## Fix

Only an inventory says that it is sound, and its seal must be fresh. A disk that has answered nothing for 21 s counts as dead until it does.

## Test

`checkpoint_ends_the_holders_duty.py` and `stalled_disk_strands_an_alarm.py` in `tests/bugs/records`.

## Cost

The copies on a disk that stalls for that long are made again elsewhere.
