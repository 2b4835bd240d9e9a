# S465: Feeds that fail before the power leave seconds

Found by an independent tester of timekeeping (a model).

## How it showed

With both feeds back after an hour, intervals were 1.5 s, and would have taken hours to narrow.

## Cause

With no live feed, an undertaking spreads by 410 ppm against true time, and it had no end.

## Fix

It ends, and true time measures how long ago. [The design](../../time/margins-that-outlast-their-cause.md) has the options and the cost.

## Test

`time/feeds_that_fail_first_leave_seconds.py`
