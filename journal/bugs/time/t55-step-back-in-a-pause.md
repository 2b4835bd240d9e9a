# T55: A counter that steps back in a pause goes unseen

Found by the sweep of random mines, seed 9920710.

## How it showed

A member was paused for 39 s, and its counter stepped back 28.8 s meanwhile. It said `synchronized` within 215 µs, 28.8 s wrong, for over a minute after the fault.

## Cause

By its neighbours' counters the old frames had expired, so no link was contradicted. The slip was found only at the next check, and widens only what is 58 s old. Both were timed by the counter that had lost 28.8 s.

## Fix

In every round, the frames that each link has pinned give the least that the counter has lost. Over a second, on more links than can be lying, is a fault of its own clock.

## What is left

Until two neighbours answer, nothing shows the step, and so it is for a host that was suspended unseen: see [T56](t56-counter-stands-still.md).

## Test

`Timekeeper.ACounterThatStepsBackInAPauseIsFoundOutAsSoonAsNeighboursAreHeard`
