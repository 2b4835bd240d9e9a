# S48: Feeds that are mended in a restart contradict the counters

Found by an independent tester of the fix of [T40](../time/t40-mended-feeds-turn-time-back.md) (a model).

## How it showed

Both feeds were 25 s ahead, and were mended while the daemons restarted with no reboot. The mine had no time for the 260 s that were watched, and had none before that fix either.

## Cause

Each voter bounds its last pledge twice, by its counter and by true time. The two are 25 s apart, so one or the other ruled every group out.

## Fix

A voter that has refused for 200 s, and whose bounds are over 3 s apart, counts as pledged to both. It then grants a lease with a margin that covers both, [as for any pledges far apart](s42-pledges-far-apart.md). It trusts neither.

The lease alone gave no time. Three neighbours' counters narrowed the interval to 45 ms, 25 s from the group's time, and a clock could be set only on that. It is set in the middle of the interval where a leased group's time is outside it.
So the time comes back after about 250 s, on the old time line, and slews to the feeds at 0.4 ms a second.

A first version never got its lease. Such a pledge names no group, and was taken for the pledge to a first group's parent, which is none too.

## Test

`Restart.TimeComesBackWhenFeedsAreMendedInARestartThatTheCountersRanThrough`
