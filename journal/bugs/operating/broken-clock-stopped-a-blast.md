# A broken clock stopped its neighbours' blast

Found by an independent tester of suspected bugs (a model).

## How it showed

Up to 19 of 60 questions got no GO, on the word of a device whose counter leapt.

## Cause

Any one neighbour's flag counted.

## Fix

A lone accuser does not stop a GO if more devices than may lie have flagged it. A liar that keeps good time can still stop a blast beside it. Ignoring every lone flag would instead clear a faulty device that only one neighbour can check.

Its word could still reach a gateway before theirs. It made its accusations after it had found its own fault, so a device on probation now makes none. In 12 simulated runs that took them from 27 to 0. In another layout it still flagged a neighbour 4 s after its probation (T760). It had found its fault 0.3 s before that ended, so the new link held a frame from the faulty time, and later missed by 29 ns. A device now blames no neighbour's clock for 58 s after its own fault, as it counts as the one fault there for that long.

## Test

`time/leaping_clock_accuses_nobody.py`, `MineViewTest.TheLoneWordOfADeviceThatTwoHaveFlaggedStopsNoBlast`, and `tests/bugs/suspects/broken_clock_stops_its_neighbours_blast.py`. That one long kept a marker, O439, for the same late flag. With the rule of 58 s, it had a GO for every question in six runs as processes. In 40 simulated runs of four leaps each, the faulty device accused nobody. So the marker is gone.

## Cost

None.
