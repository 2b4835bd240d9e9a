# V70: Recovered disks are not read in full

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

Five sound disks, read after a power cut, gave "5 of 10 read in full" and exit 1. The fix of V55 caused it.

## Cause

`collect` names a dangling link, which may be a disk that is not mounted. A killed daemon's `page` is a link into `/dev/shm`, which dangles after a
reboot and on any other computer. The tests kept `/dev/shm`, so they missed it.

## Fix

A link named `page` is not named. That costs nothing.

## Test

`tests/bugs/inquiry/recovered_disks_are_not_read_in_full.py`
