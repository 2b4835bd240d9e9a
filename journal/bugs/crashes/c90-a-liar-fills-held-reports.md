# C90: A liar fills a relay's held reports of health

Found by a reviewer of the code (a model).

## How it showed

In a unit test, one neighbour sent 160 KB of made-up reports. A sound neighbour's were then dropped, so its devices would have been shown as silent.

## Cause

A relay cannot check reports, held them first come first served, and sent them on as its own, outside any neighbour's ration.

## Fix

The first 2,000 bytes that a neighbour brings in a round share packets as before. The rest keep its name: they are the first to be dropped, and go on within its ration of the queue.

## Cost

That ration is 48 KB on the air, or roughly 4,000 reports from one neighbour at once. The next relay cannot tell the liar's reports from those beside them, but by then they are within the ration.

## Test

`Relay.OneNeighboursFloodOfReportsDisplacesNoOthers`. The old code passes on 20 of its 40 sound reports.
