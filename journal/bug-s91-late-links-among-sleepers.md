# S91: Late links give no time on several channels

Found by running the fault scenarios on a sleeping radio: `step-on-wide-links.toml` never got a time.

## How it showed

It did not need that scenario's 10 ms. With 0.5, 1 or 3 ms one way, a tunnel on sixteen channels had no lasting time either.

## Cause

A sender aims at a cell by its receiver's beacons, which come late, and then waits for an answer that comes late too. All of that allowed for 300 µs.

## Fix

In part. A device listens, aims and waits by the width that the link has shown. It believes a width over 300 µs once that has lasted 12 beacons on two links, so one liar cannot make it
listen in its other neighbours' slots.

| late by | before | after |
| --- | --- | --- |
| 0.4 to 3 ms one way | no lasting time (three tried) | a time after 60 to 90 s |
| 6 ms one way | not run | after 135 and 161 s |
| 10 ms one way | no time | on and off |
| up to 1 ms at random, both ways | not run | for 89% of the time |
| up to 3 ms | not run | no time |

Believing a quarter more at each beacon did about as well, but also took the wide links of every cold start for slow ones.

## What is left

The sender tries none, half and all of the width, and a cell is a few tens of microseconds long. A delay that is split any other way is not found. The receiver would have to say when the frame came.
At 10 ms a delay is also longer than a slot, so the windows for neighbours' beacons overlap.

## Test

`tests/bugs/radio/late_links_among_sleepers.toml` and `NeighbourTable.ALinkIsTakenToBeSlowOnlyBesideASecond`. Open: `very_late_links_among_sleepers.py`
