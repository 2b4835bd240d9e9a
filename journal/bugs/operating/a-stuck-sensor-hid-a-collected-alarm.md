# A stuck sensor's disk hid a collected gas alarm

Found by an independent tester of the control room (a model).

## How it showed

Two disks were collected together. The page had 1,024 tremors and no methane.

## Cause

The archive's follower stopped at the first 1,024 alarms from the end, whoever had raised them.

## Fix

It reads on, and keeps 1,024 by turns among devices and labels, as the board does. The most telling go first.

## Test

`fleet/collected_alarm_behind_a_stuck_sensor.py`.

## Cost

It reads all that is new, on its own thread.
