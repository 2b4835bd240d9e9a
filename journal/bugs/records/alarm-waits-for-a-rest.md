# An alarm waited 40 s for a roster update, and 50 s for a dead sensor

Found by an independent tester of the records (a model).

## How it showed

Two refusals rested the whole log. Holders did nothing until the issuer had been silent for 40 s.

## Cause

Alarms shared the waits of other uploads.

## Fix

They skip the rest and the survey, and holders send one as soon as the radio drops its issuer.

## Test

`tests/bugs/records/roster_update_holds_up_alarms.py` and `tests/bugs/recorder/alarm_of_a_buried_sensor_is_late.py`.

## Cost

An alarm may be sent again by holders that a vehicle has left.
