# V110: Even steps do not bend

Found by an independent tester of the fixes (a model), in 1 of 48 simulated settings. It is what the fix of V38 leaves.

A counter stepped -150 us every 5 s, from before one landmark until after the next. 14 times that `reconcile` gave were false, by up to 639 us.

Such steps are a rate, 30 ppm from the crystal's own, and a note allows only for a bend. Against a neighbour's counter, a steady rate that is a little outside its rating looks like one inside it.

## Fix

If this counter is the faulty one, all its neighbours' are sound. So its rate is outside its rating by no more than it gains on the fastest of them, or loses on the slowest.
A note carries that *excess*, and both verifiers add it to the rated offset. Whatever the counter gained beyond that rate goes into the note's slack.

The earlier idea was to put it all into the slack. That would cost several ppm of the whole span even beside a landmark. As a rate it costs only where the rated offset decides a bound, and only the fastest and the slowest device of a neighbourhood.

My first build widened a note of version 0.1 by 20 s. That version's trails give a crossing in place of bounds, and they had been read as zeros. That had passed unnoticed, as zeros do not bend.

| 150 seeded tunnels, 120 of them with even steps of 15 to 70 ppm | before | after |
| --- | --- | --- |
| mines in which a note gave a false time | 4 | 0 |
| such times, and the worst | 50, and 951 us | 0 |
| median half-width in the 30 with no fault | 1,104 us | 1,163 us |

In `examples/accident.toml` the median half-width of a narrowed stamp went from 153.4 to 154.1 us, and in `field-tunnel.toml` from 54.2 to 54.4 ms. As many rows are ordered as before: 924 and 5,212.

In 13 of the 120, some of the faulty device's own bounds missed true time before any note. Those hold only if their issuer was sound, and are not counted above.

## Test

`tests/bugs/inquiry/even_steps_do_not_bend.py`, on a stored archive.
