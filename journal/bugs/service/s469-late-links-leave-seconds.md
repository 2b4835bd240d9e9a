# S469: Two reboots on late links leave seconds

Found by an independent tester of timekeeping (a model).

## How it showed

Four minutes after the links were sound, intervals were 1.1 s.

## Cause

The rebooted voters bounded what they forgot by their neighbours' holdover, to which each check had added a link's width.

## Fix

Voters that kept running vouch for the leases that have ended. [The design](../../time/margins-that-outlast-their-cause.md) has the options and the cost.

## Test

`time/late_links_leave_seconds_for_hours.py`, `Tallies.AMarginIsWaived*`

Reopened: on a loaded machine the case passed in one whole run of the tests and failed in the next, at ±1,152 ms. The cause of that is not known.
