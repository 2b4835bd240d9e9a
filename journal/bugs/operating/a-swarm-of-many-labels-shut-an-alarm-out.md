# A swarm of many labels shut an alarm out

Found by an independent tester of the clients (a model).

## How it showed

While twelve geophones swarmed, each under its own label, a first methane alarm was refused.

## Cause

An overloaded device let 16 alarms wait under each label, and 128 in all. So the repeats of eight labels took every place.

## Fix

Repeats may take only 64 places of 256. Some limit must stay, or alarms whose labels all differ would bury the rest.

## Test

`fleet/swarm_of_many_labels_shuts_an_alarm_out.py`.

## Cost

Twice as many alarms may wait. A swarm of over 192 labels can still have a first alarm refused.
