# An alarm behind a cut died with its sensor

Found by an independent tester of the clients (a model).

## How it showed

The portal's cable was cut, and an alarm raised. If its sensor then died or restarted, the portal never showed it.

## Cause

Only the start that raised an alarm waited for news of a cut. Its holders were relieved, and a later start satisfied, once two archives had it.

## Fix

In a mine of more than two gateways, whoever answers for an alarm waits a minute for such news. The holders stay on duty until then.

## Test

`fleet/alarm_before_a_cut_dies_with_its_sensor.py`.

## Cost

Holders answer for a device's log for a minute longer after each alarm.
