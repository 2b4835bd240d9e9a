# R27: A gateway asks after the dead too late

Found by an independent tester under stress (a model).

## How it showed

A dead device's stamps waited ten minutes after a heal, and 23 behind 1,500 revoked devices.

## Cause

The gaps between asks went on growing while the holders were cut off, and the lowest numbers went first.

## Fix

All gaps start afresh when a silent device reports again. Those named longest ago go first, so a device that comes and goes starves nobody. Those that were revoked before the gateway heard them go last.

## Test

`Gateway.AsksAfterTheDeadAgainWhenTheirHoldersComeBack`, `Gateway.AsksAfterTheDeadBeforeThoseRevokedLongAgo`
