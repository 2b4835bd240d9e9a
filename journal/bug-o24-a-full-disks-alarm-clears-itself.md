# O24: A full disks alarm clears itself

Found by an independent tester of the clients (a model).

## How it showed

61 s after a stamp failed, with no byte free, the metric was 0 and `mine` said GO. The next stamp ended in doubt.

## Cause

Only the latest failure is remembered, for a minute. Nothing looks at the room that is left.

## Fix

Open: no fix has been tried. The state should stand until there is room for an entry.

## Test

`tests/bugs/host/full_disk_alarm_stays.py`
