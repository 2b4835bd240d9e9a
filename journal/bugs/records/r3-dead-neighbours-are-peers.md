# R3: Dead neighbours count as in reach

Found by a reviewer of the code (a model).

## How it showed

The survivor of six issued none of 201 stamps, and neither did a device that heard but was not heard.

## Cause

A neighbour was a peer for 44 s after its last frame, and for ever if it was heard but echoed nothing.

## Fix

A peer must have been proven within 11 s, or 44 s if it still answers pieces.

## What failed

That alone lost 45 issued stamps in `one-copy.toml`. On air that is 99% full, a device hears its neighbours, but no echo comes in time, which looks like a broken transmitter. The difference is that their beacons come late. While they do, or its own find no air, all stay peers.

An independent tester of the fixes (a model) then found stamps with one copy for a second after a cut of 17 s had healed, until the first echo. A neighbour that is heard again after a silence is now a peer for four rounds, echo or not. Until its first beacon, half a second at most, nothing shows that it is back.

## Test

`HostileAir.ANeighbourThatHasGoneIsSoonNoPeer` and those after it; `tests/bugs/radio/copies_after_a_short_cut.py`
