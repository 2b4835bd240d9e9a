# `--within-m` and `--place` dropped sensors that were there

Found by an independent tester of the inquiry (a model). A gas alarm 5 m from a fall was left out, with exit 0.

## Cause

They ignored `--since`, and filled an unknown position from the newest roster.

## Fix

A device is kept if any site that it may have had is near or unknown. A place that came with a move no longer fills an empty one. `test_surroundings.py` had entered its positions after its events and relied on the filling, so it now gives `--since`, with the same assertions.

## Test

`tests/bugs/inquiry/nearby_sensor_is_left_out.py`.
