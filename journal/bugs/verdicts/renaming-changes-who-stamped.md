# A rename changed who stamped an event

Found by an independent tester of the inquiry (a model). After two names were swapped, every command gave the shot to the other name, and `--devices` chose the wrong device.

## Cause

Names came from the newest roster.

## Fix

`issuer_name` marks a name that the entry was not signed under, as places are marked. `--devices` matches every name that a device has had. A caution was the other choice, but that is empty for a sound stamp.

## Test

`tests/bugs/inquiry/renaming_changes_who_stamped.py`.
