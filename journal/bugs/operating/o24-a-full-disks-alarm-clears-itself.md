# O24: A full disk's alarm clears itself

Found by an independent tester of the clients (a model).

## How it showed

61 s after a stamp failed, with no byte free, the metric was 0 and `mine` said GO. The next stamp ended in doubt.

## Cause

Only the latest failure is remembered, for a minute. Nothing looks at the room that is left.

## Fix

Every 5 s the disk's thread looks at the file system. While it is read-only, or has less free than the store's step of 64 KiB, the disk counts as
failing in `status`, the metrics and the device's health. A trial write was rejected for its wear on flash. A quota is not seen.

## Test

`tests/bugs/host/full_disk_alarm_stays.py`

## Cost

The alarm can come a few stamps before the first is refused.
