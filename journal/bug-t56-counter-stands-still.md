# T56: A host that is suspended unseen answers wrongly as it wakes

Found by a reviewer of timekeeping (a model), by reading, as part of [T13](bug-t13-four-readings.md).

## How it showed

In a test, a device's counter stood still for 100 s. Its first answers were tight, and 100 s behind.

## Cause

On a host with no calendar chip no clock runs in a suspend, and the kernel counts it only a moment after programs wake. Under systemd the daemon is stopped first.

## Fix

Open. The device is in the very state that it was in before it slept, so no rule can tell the two apart. It finds out from the kernel's count, or from the first frames of two neighbours.

## Test

`Timekeeper.DISABLED_ADeviceWhoseCounterStoodStillGivesNoWrongAnswerAsItWakes`
