# Alarms under a roster that the gateway lacked lost their name, or never showed

Found by an independent tester of the control room (a model).

## How it showed

An alarm that was collected before its roster was installed was on no page until a restart. A restart turned `post-7 (east face)` into `7`.

## Cause

The board dropped what it could not open yet, and saved no names. Rosters that come by the cable are not saved either.

## Fix

It keeps unopened alarms until the roster or its rivals change. It saves each name and place, and replaces them only by a roster that bears the alarm out.

## Test

`fleet/collected_alarm_under_a_newer_roster.py`, `fleet/restart_takes_an_alarms_name.py`.

## Cost

The file `alarms` has three more fields for each.
