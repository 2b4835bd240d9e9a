# V56: A note crossed a step in a pause

Found by a tester of the fix of V1 (a model).

## How it showed

A counter stepped 50 ms in a pause of 25 s. Three sound stamps got a UTC of ±10 ms that missed by 37 ms.

## Cause

The links began anew, so nobody flagged it. The device found the fault itself, between two trails.

## Fix

A stretch ends at a trail that is missing from its turn, and where a device's times have moved otherwise than its counter allows. The notes of
`field-tunnel.toml` and `examples/accident.toml` are as before.

## Test

`tests/inquiry/test_counters.py`: `test_no_note_crosses_a_step_in_a_pause`.
