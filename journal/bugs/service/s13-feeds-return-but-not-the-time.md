# S13: Feeds return, but the time does not

Found by an independent tester of timekeeping (a model).

## How it showed

An anchored mine lost its feeds, then its network for a minute, then its power. With the feeds back, no voter could vote.

## Cause

The outage dropped the bounds on true time, so the next undertaking had no band against it.

## Fix

Each device saves a tie: bounds on mesh time less true time that it once proved. They hold for the rest of the era at 480 ppm, whatever it votes for later, and even on an old disk.

Carrying the last undertaking's band forward was considered first. That band bounds what this voter granted, not mesh time, so it need not hold a later group that had a quorum without it. The cost of the tie is a margin of 0.5 ms for each second since it was made.

## Test

`tests/bugs/time/feeds_return_after_an_outage.toml`
