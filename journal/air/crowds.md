# More neighbours than a beacon can serve

A device in a crowd exchanges time only with the partners nearest in number, so 16 neighbours no longer stop the time.

**Status:** Partly replaced: small frames now serve [eight partners](echoes-in-small-frames.md), not six.

## Problem

With 16 neighbours on 116-byte frames, `experiments/crowds/small.toml` had no time after 160 s, at 40 frames a second. A beacon served four or five readers. The rest went stale, which made beacons longer and
called for introductions. Sixty devices in one room never had a time either.

## Options

Figures are of seed 1, with `mine.range_m=245` and `radio.interference_m=367`, from 220 to 260 s. The limit is 16 µs.

| who is a partner | p99 half-width |
| --- | --- |
| the 10 nearest in number, always | no time after 150 s |
| in a crowd, the 5 nearest | no time after 150 s |
| in a crowd, the 7 nearest | 551 µs |
| in a crowd, the 6 nearest, and anchors (chosen) | 279 µs, with a median of 101, at 0.83 mA |
| the 4 shallowest, and the 2 nearest or none (`sources.patch`, on 1263c33) | no lasting time |

Nearness in number is the same at both ends, so choices are mostly mutual. It gives the four mutual neighbours that a datum needs, and depends on nothing that the choice itself changes.
A link stands if either end chooses it, so a tunnel cannot be cut off from a crowd.

Choosing by depth should have halved the hops. But depth follows from the links, so every change of group changed the partners, and each new partner cost an introduction.

The price of a blind choice is a thin, uneven mesh: 29 hops, where the longest links would give about 16. Only 2.5 upstream beacons are opened in a round, not 3.3. The target of 150 µs is missed.

## One room

| devices | one channel | 16 channels |
| --- | --- | --- |
| 20 | 38 µs | |
| 40 | 60 µs, at 0.73 mA | |
| 60 | no time | 63 µs, at 0.72 mA |

Sixty beacons fill half of one channel. Frames that queued for it collided a third of the time or more. `packed.patch`, on 5b32cf2, gave up the sweep there, timed every frame, and moved a turn that found the air busy.
It was no better: devices never stopped moving, as each exchange blocked somebody's turn. That run also still listened for strangers, by mistake, so the idea is not ruled out. Fewer beacons in a crowd were not tried.

## On the district

With no stamps, from 300 to 350 s of seed 1. Eight neighbours give about 170 µs, where the limit is 59.

| world | p99 half-width |
| --- | --- |
| 16 neighbours | 764 µs, at 0.84 mA |
| 6 neighbours | 351 µs, four times the limit |
| 4 neighbours | 22% holdover |
| 25% loss | 56% holdover, though the small layout reaches 376 µs |
| 4 channels | 184 µs |
