# A clone that shared no neighbour got a GO

Found by the model that wrote the panels of witnesses.

## How it showed

Until both units had taken turns to report, the clone looked like a restart.

## Cause

No witness hears both units, and a gateway waits for a boot to come back.

## Fix

A device that has just started among neighbours with no link to those that still hear it gets no GO. If it was moved, its old neighbours say that they have lost it.

## Test

`TunnelTest.ACopyThatSharesNoNeighbourGetsNoGoFromItsFirstReportOn`.

## Cost

Before the clone's first report no gateway can know. In a gateway's first 200 s the links are too sparse to judge by, so it waits for both to report, as before.
