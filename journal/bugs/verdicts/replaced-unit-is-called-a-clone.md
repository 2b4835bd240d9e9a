# A replaced unit was audited as a clone

Found by an independent tester of the operator's tools (a model). It ran on behind a fall, and 9 of 9 sound stamps went into doubt.

## Cause

An overlap was sought between any two starts under one number.

## Fix

It is a fault only under one key. Two keys give the caution `key`, so that the authority cannot add a history in silence.

## Test

`tests/bugs/inquiry/replaced_unit_is_called_a_clone.py`.
