# Placing the datum, and moving it unseen

All devices change datum at one stated instant, which took a cut-off side from up to 263 s to 16 s to be one group.

**Status:** Partly replaced: [the sweep now turns as the heir arrives](turning-the-sweep.md).

## Problem

Three faults looked separate. After a cut, "each side has its own group" took 45 to 263 s, against a limit of 30. The full mine's half-width
was 120 or 137 µs by chance. And after the nine most relied-on devices came back, the mine was not tight for 191 s. All came from planned moves.

## One instant for a hand-over

Each side had its group within 21 s. The late failures were later moves, to the middle or past a failing member, in which one part showed two groups. With no lease, a device changed as soon as the
heir arrived, which took 1 to 5 s. With one, it changed at its next round, so up to 0.57 s apart from its neighbours.

| option | verdict |
| --- | --- |
| Never move without a lease | Not built. It mends neither the leased case nor a failing member, and leaves a side's datum at the cut |
| Every device changes at one stated group time, on a timer of its own | **Chosen.** The parent is surveyed until then, with a lease or without |

| scenario, cut short | before | after |
| --- | --- | --- |
| `collapse`, seed 301 | 124 s | 16 s |
| `six-hours-small`, seed 301 | 86 s | 7 s |
| `faults/stale-ring` | 263 s | 7 s |
| `faults/stale-datum-two` | 45 s | 9 s |

The last three were sampled every 0.3 s afterwards, so that a short disagreement could not slip between two rounds.

On the field radio a cut-off level still takes about 30 s, as some twenty rivals merge. We let the orphans nearest the lost datum found first. Over six seeds of such a level that took 20 to 52 s,
against 26 to 39, so it was dropped: others still found six rounds later, and a rival with more votes outranks it.

## When the sweep turns

The sweep turns round by one hop a round, and until it has, the heir's bounds and lines are old at the far end. This is the highest p99 in a move of 27 hops
along `one-tunnel.csv`, over three seeds. Before the move it is 108 µs.

| rounds early | 6 | 12 | 20 | 24 | **28** | 36 |
| --- | --- | --- | --- | --- | --- | --- |
| group, µs | 189 | 168 | 139 | 140 | 143 | 156 |
| mine-wide, µs | 551 | 549 | 533 | 146 | 153 | 159 |

Turning too early ages the parent instead. With 28, the full mine was tight 52 s after the nine came back (146 s with 6), and its two long moves peaked at 1.3 and 1.5 times the width before.
An heir that shares a member with its parent still turns 6 rounds early: on the field radio, 28 cost a mine with a refounding liar three points of tight answers in two seeds of eight.

## Finding the middle

Hop counts to landmarks were not passed on when they fell by less than a sixteenth. That added up: the portal of `kestrel-deep.csv` read 54 to 59, and with exact counts reads 52 or 53. The error was as large as the 6% that
a move had to gain, so a datum at 57 stayed for good, at 137 µs. Counts are now exact where one frame holds them all, and a move must gain 3% and two hops. It costs about 50 frames a device for each map.

Every local minimum founds an heir at once, and the best does not always win, as its neighbours may have joined a rival first. That happened in two cold starts of four.

| option | verdict |
| --- | --- |
| The best founds again at once | What it did. Members then drew lines on a rate that they had measured for a second. Two of four were 8 and 30 ppm off, and the datum had to be replaced |
| Founders wait in proportion to their count | Not built. Maps settle up to 2 s apart, which a wait would have to outweigh |
| Hold the first lease back for a second race | Not built. It would slow every cold start |
| Move again once the first lease is 40 s old | **Chosen.** 137 µs became 120 at 135 s, and the p99 was never seen above 165 |

On a radio whose leased datum never moves, the first race is final.

## A slow radio

At 0.5 frames a second an heir takes a minute to cross the mine. Its parent asked for the first lease meanwhile, and the mine began with a margin of 140 ms or more, in two seeds of six. Members now invite a move for
16 rounds, withdraw that, and wait a round for each hop before they ask. None of six seeds raced. The first lease comes at 365 to 403 s, where it came at 220 to 400.

Founders also moved on maps that were a quarter done. They now wait for a quorum of polls, and disbelieve a count under half the datum's.

## The rate

On `wide-links.toml` the first datum is thin, and was filled before any poll had measured its rate. The mine ran 165 ppm fast, which the slowest clocks could not follow, so they drifted apart without end.
Waiting for the polls gave 44 to 80 ppm, and waiting longer where bounds are wide gave 9 to 45.

In steady running, the error is mostly the datum's own wander while votes age. This is the standard deviation of the mine's rate about the oscillators' mean, over spans of 90 s, on three seeds of `one-tunnel.csv`.

| the trend around the datum is carried on | ppb |
| --- | --- |
| by a fixed 1.8 times, or about 25 s | 66, 59, 65 |
| to the middle of the next piece, and 5 s more | 62, 51, 56 |
| **and 20 s more**, which is how far a regional mean lags | 54, 42, 49 |
| and 40 s more | 78, 65, 75 |
| and 34 s more, with regions twice as slow | 52, 45, 58 |

The trend counts for no more than the rated wander, so neither a shock nor a liar is multiplied. What remains has not been traced.
