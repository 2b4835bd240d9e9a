# An alarm of another branch was shown as another device's

Found by an independent tester of the control room (a model).

## How it showed

Each side of a fall admitted a sensor, so both had one number. The far one's methane was shown at the portal.

## Cause

`named_roster` falls back to the version's number when the binding does not match, so rivals were never tried. The map was marked by the rival's number too.

## Fix

Only a roster that the entry is bound to names it. Its `device` is that of its key here, or 1,000,000 more than its own if this roster lacks it.

## Test

`fleet/alarm_of_another_branch_marks_the_wrong_device.py`.

## Cost

Such an alarm has a name and a place, but no mark on the map.
