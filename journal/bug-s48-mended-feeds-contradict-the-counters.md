# S48: Feeds that are mended in a restart contradict the counters

Found by an independent tester of the fix of [T40](bug-t40-mended-feeds-turn-time-back.md) (a model).

## How it showed

Both feeds were 25 s ahead, and were mended while the daemons restarted with no reboot. The mine had no time for the 260 s that were watched, and had none before that fix either.

## Cause

Each voter bounds its last pledge twice, by its counter and by true time. The two are 25 s apart, so one or the other rules every group out.

## Fix

Open. A margin allows for only one of the two, and a voter cannot tell which is wrong. Granting on the feeds would shift the time line by 25 s. A margin that covers both was not built. Two wrong feeds are outside the assumptions, no answer is wrong, and a new era is the way out.

## Test

`Restart.DISABLED_TimeComesBackWhenFeedsAreMendedInARestartThatTheCountersRanThrough`
