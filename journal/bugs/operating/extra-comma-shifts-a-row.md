# A comma too many shifts a row of the list

Found by an independent tester of the operator's tools (a model).

## How it showed

`level-3/east, ramp` left a device out of a zone, and a stray comma retired a parked one for good.

## Cause

Empty cells at the end of a row were dropped before its length was checked.

## Fix

They count.

## Test

`fleet/extra_comma_shifts_a_row.py`
