# S2: Tolerated liars stop a thin mine

Found by a reviewer of the code (a model).

## How it showed

With six neighbours each and one liar in each neighbourhood, a mine was in holdover for up to 63% of the time.

## Cause

A device woke too late for a link that is late one way. Flagged neighbours kept moving the sweep. Lines spread slowly, and votes were dropped or held lines up.

## Fix

In part, from the reviewer's sketch. A device listens early by the link's width, a flagged neighbour stays out of the sweep for 60 s, and slots move reluctantly. Votes go behind lines, and are kept while their carrier is heard. Of seven scenarios five pass on any one build, though not the same five. The others stay synchronized, but too wide for too long.

The open case is as wide as its links allow. Beside the liar a device has two ways left, one of them the late link, and it must take the worse: 250 to 380 µs, against 50 before.
It could take the better one while its neighbourhood's one fault is flagged. That was not built, as one false flag, or a second liar, would then give a tight wrong answer.

Mute liars in 81 devices, for half an hour, cost one lapse as they begin, and none after. That run still fails its check, as the three furthest devices are over the 364 µs allowed for a tenth of the time.

## What failed

The sketch sent every missed line to each neighbour by itself, in calm too. `experiments/crowds/small.toml` then took 3.96 time frames a second, against 2.28. Waiting 2, 3 or 5 rounds first gave 2.78, 2.49 and 2.27, but with 5 everywhere two scenarios with liars failed. So it waits only where there are tellers to spare.

## Test

`tests/bugs/radio/late_link_keeps_one_group.py`. Open: `late_link_beside_a_liar.toml`
