# R68: A disk with no sign of what it lacks

It is what remains of R10, which a reviewer of the records (a model) found.

## How it showed

A device restarted out of reach, with an old disk or after one that took no writes. A key whose stamp only the neighbours had stamped again.

## Cause

Nothing on such a disk tells it from a sound one.

## Fix

A disk that took no writes is mended, as R71.

**Still open:** a whole folder that was put back. Take two devices that restart out of reach, one on its own disk and one on a backup from before its last
stamp. Every byte that they can read is the same as in some sound history, so any rule makes both wait or both stamp. Waiting would stop keyed stamps on each
sound device that restarts behind a fall.

The files' times of birth would show a backup that was copied to new files, but not an image, or files that were overwritten. They would also put every folder
that is moved in doubt. That was not tried.

R84 and the remainders of R36 and R73 are the same limit, and are listed with it: all that the device can read or hear is the same as in a history where the key is new.

An independent tester of the core (a model) added a stamp with two copies, whose one holder is off when the disk is lost. The others were cut off when it was made, so to them it is the same as one dead neighbour
and no such stamp. To wait for that one too would stop keyed events on every new disk beside a dead device, until it is revoked.

## Test

In `src/device/log`: `RetryKey.DISABLED_WaitsWhereNobodyInReachKnowsOfItsHolders`.
