# An alarm behind a cut was given up too soon

Found by an independent tester of the clients (a model).

## How it showed

The portal's cable was cut, and an alarm raised. The portal never showed it if its sensor then died or restarted, or if the radio too was cut for 90 s.

## Cause

Only the start that raised an alarm waited for news of a cut, and only for a minute. Its holders were relieved once two archives had it.

## Fix

In a mine of more than two gateways, whoever answers for an alarm keeps it urgent for ten minutes. Its holders stay answerable for it as long.

At first the issuer told its holders that nothing after the alarm was clear. They would then have sent ten minutes of safe entries on after a fall, so they now keep only the alarms.

## Test

`fleet/alarm_before_a_cut_dies_with_its_sensor.py` and `fleet/alarm_behind_a_fall_never_crosses_the_cut.py`.

## Cost

A cut has the last ten minutes' alarms sent across it again. After a longer fall, an alarm waits for the cable.
