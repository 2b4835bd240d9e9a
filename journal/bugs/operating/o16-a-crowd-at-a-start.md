# O16: A gateway that starts in a crowd calls sound devices dead

Found by an independent tester (a model). Version 0.3 has it too.

## How it showed

Of thirty devices that all heard each other, four raised alarms from 30 s after the start, for about 20 s.

## Cause

In a crowd, devices drop partners as they choose their few, and reported those as lost, for good. The gateway believes that of any device whose own report is missing.

## Fix

In a crowd, a neighbour is lost only if this device would still choose it, and hears no beacon in its name. Any other that falls silent is forgotten: it is neither lost nor vouched for.

Waiting 95 s instead would have hidden it, but would also name a dead device later than the guide says.

## Test

`HealthReporter.OneOfACrowdThatHasChosenOthersIsNeitherLostNorNamed`, `tests/bugs/radio/crowd_at_a_start.py`

## Cost

In a crowd, a device that still sends beacons but hears nothing is not called dead by its neighbours. It is named as silent, after 95 s.
