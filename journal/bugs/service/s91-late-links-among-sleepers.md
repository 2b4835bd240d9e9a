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

The sender tries none, half and all of the width, and a cell was a few tens of microseconds long, so any other delay was missed. A cell now stays open for as long as the second slowest link is late,
up to 3.6 ms. Each row is of six seeds, with the share of time synchronized and the median device's current.

| late by | before | after |
| --- | --- | --- |
| 1 ms one way | 100%, 0.70 mA | 100%, 0.89 mA |
| 5 ms one way | 100%, 2.0 mA | 100%, 2.6 mA |
| up to 1 ms on each link | 17 to 89% | 100%, 1.0 mA |
| up to 3 ms on each link | none | 100%, 1.4 mA |
| up to 3 ms on each frame | none | 100%, 1.7 mA |

So links that are late one way cost a third more current than they did.

## What is left

At 10 ms a delay is longer than a slot, so the windows for neighbours' beacons overlap: seven seeds were synchronized for 0 to 35% of the time. Listening only 3 or 0.3 ms early gave no time at all.
Cells that stay open for the whole delay did not help either, and halved the time at 6 ms.

## Test

`tests/bugs/radio/late_links_among_sleepers.toml`, `uneven_links_among_sleepers.py` and `NeighbourTable.ALinkIsTakenToBeSlowOnlyBesideASecond`. Open: `very_late_links_among_sleepers.py`
