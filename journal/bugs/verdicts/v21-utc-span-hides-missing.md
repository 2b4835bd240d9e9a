# V21: A span in UTC hid what was missing

Found by an independent tester of the inquiry (a model).

## How it showed

Mesh time led by 439 s, and a span with 18 lost stamps had no warning.

## Cause

Stamps were chosen on both scales, and findings by mesh time alone.

## Fix

A finding's span is the hull of both, and a group's time does not bound it.

## Test

`tests/inquiry/test_timescales.py`: `test_a_span_in_true_time_tells_of_what_is_missing_wherever_mesh_time_is`.
