# S3: A link that loses every other beacon gives no time

Found by a reviewer of the code (a model).

## How it showed

With four channels, of which one for beacons had faded, a thin mine stayed split.

## Cause

A beacon gave the timestamp only of the last one that served its reader, which that reader had always lost.

## Fix

In part. A reader that never echoes two beacons in a row gets all four timestamps. Of eight seeds, five are tight, where none was. One starts late, and two stay split with a link that gives nothing at all. Two channels for beacons are too few, and more would need another schedule.

## Test

`Links.ALinkThatLosesEveryOtherBeaconStillGivesBounds`. Open: `tests/bugs/radio/every_other_beacon_lost.py`
