# Staying near the limit on a slow, lossy radio

Beacons that enclose a neighbour's took a slow, lossy radio from 12 to 19 times its limit to about 4.

## Problem

`slow-radio.toml` was 12 to 19 times its limit at p99, and 5 was required. The first guess was that doubt about rates fed on itself, and that claiming an older instant would cure it. On paper
that moves the cost and does not lower it. The cause was that news took 30 s to cross, at about 100 ppm. A device needs two fresh claims of three, a fifth of frames are lost in bursts, and every stall adds to the last.
With no loss the mine was at 1.9 times its limit, and with half the loss at 4.9.

## Options

`experiments/survey/stalls.py` gives a lag over 80 devices of 8.8 rounds, 2.2 if each beacon encloses one other, and 2.2 if it encloses two. The frames had room, and the budget counts frames.

In the simulator, p99 group half-width over the limit. Each row adds to the one before, on three to six seeds.

| variant | times the limit |
| --- | --- |
| before | 12 to 19 |
| [tips](../time/tips.md) | 9 to 12 |
| enclosures | 7 to 10 |
| skips in the same round, and kept edges | 5.9 to 6.1 |
| a slightly longer round, and skips only well over the budget | 4.4 to 5.3 |
| echoes of beacons up to seven rounds old | 4.2 to 4.9 |
| no gaps in a new sweep | 3.8 to 4.7 |

These lost:

| variant | times the limit |
| --- | --- |
| rounds a tenth longer, with skips scattered as before | 8 to 11 |
| one line in a beacon at most, so that an enclosure always fits | one seed of three never synchronized |
| four echoes in a beacon that carries a line, for the same end | 4.2 to 12.5 |

A beacon that was left out to pay for votes looked like one more lost frame. It is much worse, as all three receivers lose it at once.

## What is left

A third of beacons carry lines, and then have no room to enclose. With 400-byte frames the third row's variant, with no skips, gave 3.8 to 4.2, against 4.4 to 5.6. A claim with a MAC of its own could be enclosed without the rest of its beacon.

Of nine new seeds at commit `7b2778c`, eight gave 3.7 to 4.4. In the ninth, 311, groups kept replacing each other for ten minutes, and the first lease began with a margin of 150 ms that closed only at 930 s.
