# T39: A restart beside a reboot loses the time

Found by an independent tester of the fixes to timekeeping (a model).

## How it showed

Seven daemons were down together, and three hosts rebooted. None had a time again.

## Cause

Four voters had carried their pledges by their counters, which is no quorum, and could not tell the others.

## Fix

They tell what their disks give, and three such neighbours are believed. The tester's other variant, an upgrade of all at once, needs a new era: see [S9](../service/s9-restarting-every-daemon.md).

## Test

`Timekeeper.TimeOutlastsARestartOfEveryDeviceOnlyIfEnoughCountersRanOn`
