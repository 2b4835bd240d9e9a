# An upgrade rang old alarms

Found by an independent tester of the control room (a model).

## How it showed

Those that 0.5 had dropped from its board came back as new.

## Cause

0.5's file lists none that have left, so they passed for ones that had come just before the stop.

## Fix

With such a file, an alarm from the archive counts as having arrived when it was raised.

A second tester showed that this was not enough. 0.5 saved ages only when an alarm came, so the last one was news again until the gateway had a time, and for good after a new era. Its file's date now adds up to ten minutes, which can silence an alarm but never drop one. An alarm of an earlier era that was already in the archive counts as old.

## Test

`fleet/upgrade_rings_old_alarms.py`, `fleet/upgrade_rings_alarms_of_an_earlier_era.py`.

## Cost

None.
