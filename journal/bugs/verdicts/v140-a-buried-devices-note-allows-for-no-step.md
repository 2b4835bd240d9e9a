# V140: A buried device's note allows for no step

Found by a model, while looking for the mistake of V38 elsewhere.

## How it showed

A counter stepped -102 us behind links of 200 us, and its disk was lost. Five times that `reconcile` gave were false, by up to 22 us. It was 1 of 30 seeded tunnels with such a step.

## Cause

The allowance for unseen steps came from the device's own trails. With none, it was zero.

## Fix

Where its own trails leave a gap, those of the neighbours that heard that start are used, turned round. No time is false in the 30. In ten tunnels with no step, the median half-width went from 92 to 112 us.

With no trail of the device or of any neighbour, as in the last two minutes before a blackout, only the last width of its links is known. That is V80.

## Test

`test_a_note_allows_for_a_step_by_neighbours_trails_where_the_devices_own_are_lost` in `tests/inquiry/test_counters.py`.
