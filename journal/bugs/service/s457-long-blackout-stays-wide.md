# S457: A long blackout stays wide

Found by an independent tester of timekeeping (a model).

## How it showed

After an hour off, intervals were 246 ms, and took 15 minutes to narrow.

## Cause

An undertaking had no end, so it spread for as long as the power was off.

## Fix

It ends ten minutes after its write. [The design](../../time/margins-that-outlast-their-cause.md) has the options and the cost.

## Test

`time/blackout_of_an_hour_stays_wide.py`, `Restart.ALongBlackoutLeavesNoMargin*`
