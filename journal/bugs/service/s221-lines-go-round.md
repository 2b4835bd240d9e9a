# S221: Lines that go round

Found by the sweep, on seed 5501741, where a vehicle had no time for four minutes.

## Cause

[Serials go round a circle](../../lab/two-thousand-seeds.md) of 15. A young datum stated nine lines with one knee, so the first seemed newer than the last. A follower took them in turn until the member's ration was overdrawn.

## Fix

A member states a piece at most eight times, which half of the circle can order. A ninth waits for the next piece. Wider serials would change the frames that 0.5 reads.

## Test

`LineWriter.TheLinesOfOnePieceNeverGoHalfRoundTheSerials`
