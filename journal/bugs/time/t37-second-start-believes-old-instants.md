# T37: A second start believes what the first refused

Found by an independent tester of the fixes to timekeeping (a model).

## How it showed

After an upgrade with a reboot, the daemons rightly gave no time. Restarted, they went back 38 s.

## Cause

The first start dropped the old state's instants only in memory, and renewed the signs by which the host tells that it has not rebooted.

## Fix

A state of an earlier version is rewritten in the first round. A daemon that is killed before that write, but after it has touched its store, is not covered.

## Test

`Timekeeper.AnEarlierReleasesCalendarCountsOnlyIfItWasAlwaysRated`
