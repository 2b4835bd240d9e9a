# Changing slots and groups among sleepers

A device claims a slot before it moves its turn, and names a new group by a check: a cold start went from 2,569 µs to 222.

## Problem

A sleeper listens only where it expects a beacon, on a channel that changes each round. The first design on that radio was calm once it had settled, but it settled slowly or never.
The district was still 2.6 ms wide 90 to 110 s into a cold start. On `experiments/crowds/small.toml` with stamps, killing one member of the datum left 47% of answers in holdover, even after the first two changes below.

We counted, for each beacon sent, what was heard, served and opened, and why a slot moved. In a cold start a device moved at one turn in four, heard 52% of its neighbours' beacons, and opened 33%.
Figures are of seed 1 unless they say otherwise. Seeds differ by about 20 s in a cold start.

## What was changed, in order

| change | effect |
| --- | --- |
| claim a slot first, and move the turn only when it and group time are at rest; greet the unheard after 14 rounds, not 6 | moves fell to one turn in 18, and 72% were heard. District at 90 to 110 s: 2,569 to 222 µs, and 5.3 to 2.2 frames a second |
| repeat acknowledged news only after 4 rounds | 99% tight at 85 s, not 110 |
| name a new group by a check; keep the old order of service while depth is unknown | one member killed: holdover 47% to none, and at worst 540 µs |
| news from the first two tellers only; do not wake for a change of group | that hand-over: 1.8 to 1.25 mA, and 11 to 8 frames a second |
| open an aside that the next turn has overtaken | district, seed 2: tight at 70 s, not 92. Two members killed: group tight after about 33 s, not 50 |
| one copy for all, on four channels or fewer | four channels: no time after 170 s, to 131 µs |
| alarms, for 16 or 32 rounds | one channel, one member killed: 6% holdover to none. Group half-width, p99: 987 µs, to 402 or 360 |

Rests of 2 and 6 rounds gave 356 µs on the district, 4 and 12 gave 222, and 8 and 16 gave 237. Repeats after 2, 4 and 8 rounds gave 255, 201 and 238.

**The check.** A group in full is 16 bytes of name and four whole counters. Beside its parent's claim, that left room for one or two echoes. So each device stopped the old group's news as it joined the new,
and those behind it became orphans and founded rivals. A reader that follows the group already knows its rulers to a millisecond, so low bits are enough. The MAC cannot cover what only some readers
can rebuild, so the claim carries its own check. That has 48 bits, as a liar chooses the names of its own groups and could search 32.

**Votes** cost two frames a hop or more, now that they are answered. Gathering them near the datum took a 28-device mine from 2.14 to 1.89 frames a second. Spreading their starts saved an eighth of them.
Sending each vote twice costs five to eight times as much, and lateness alone had been setting it off for ten minutes. Small mines on small frames still pass their budget: 2.09 on `field-tunnel.toml`.

## Wrong guesses

- That the asides were only too many. Some had arrived and were dropped, as the next turn had changed what they referred to.
- That a steady mine lost a quarter of its beacons to the radio. Up to an eighth were turns left out to repay the cold start.

## What the half-width is made of

One branch, 59 hops deep, with a limit of 58 µs, no stamps and no turns left out. Each row takes one cause out alone.

| world | p99, µs |
| --- | --- |
| all | 169 |
| no shocks (a hand-over fell in this run) | 106 |
| no loss or fades | 134 |
| no jitter | 138 |
| no bias by channel | 150 |
| no other traffic | 160 |

Shocks are paid on the age of frames, so they and loss are largely one cost. Nothing was built against it. A beacon could state its own transmit time, and so save a round of age after a loss,
but it would have to be sealed again for each attempt.
