# T56: A host that is suspended unseen answers wrongly as it wakes

Found by a reviewer of timekeeping (a model), by reading, as part of [T13](t13-four-readings.md).

## How it showed

In a test, a device's counter stood still for 100 s. Its first answers were tight, and 100 s behind.

## Cause

On a host with no calendar chip no clock runs in a suspend, and the kernel counts it only a moment after programs wake. Under systemd the daemon is stopped first.

## Fix

Open. The device is in the very state that it was in before it slept, so no rule can tell the two apart. It finds out from the kernel's count, or from the first frames of two neighbours.

A counter that stands still, or steps back, is outside its rating. So the device is its neighbourhood's one fault, and the promises are owed to everybody else, who keep them.
Its own could be kept only by asking a neighbour before every answer, and a sleep can fall between that reply and the answer too.

On Linux, a timer that is cancelled when the clock is set was looked at, as the kernel tells those of a resume. But `timerfd_clock_was_set` in `fs/timerfd.c` wakes one only if the wall clock's offset has changed, and an untimed sleep leaves that alone.

## Test

`Timekeeper.DISABLED_ADeviceWhoseCounterStoodStillGivesNoWrongAnswerAsItWakes`
