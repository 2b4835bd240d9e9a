# O40: One stray history holds up updates among sound devices

Found by an independent tester of the fixes (a model). The fix of V8 caused it, so no release has it.

## How it showed

Beside one unit with a forked roster, an update took 61 and 81 s to cross a hop, and not 1 s.

## Cause

A device that knew of a fork ignored every newer announcement, so that the two sides would not hurry each other for ever. Those of its own history went too.

## Fix

It asks once for each such announcement, and still does not shorten its interval.

## Test

`Membership.AStrayHistoryHoldsUpNoUpdateAmongItsNeighbours`
