# An upgrade rang old alarms

Found by an independent tester of the control room (a model).

## How it showed

Those that 0.5 had dropped from its board came back as new.

## Cause

0.5's file lists none that have left, so they passed for ones that had come just before the stop.

## Fix

With such a file, an alarm from the archive counts as having arrived when it was raised.

## Test

`fleet/upgrade_rings_old_alarms.py`.

## Cost

None.
