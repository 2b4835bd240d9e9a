# V38: A note crosses a step before the first link

Found by a tester of the fix of V1 (a model).

## How it showed

A device started alone and stamped, and its counter stepped. `reconcile` gave those stamps a proven time that was wrong by the step.

## Cause

Nobody watches a counter before its device has a link.

## Fix

A start's first stretch begins only where something shows a link: a trail, a stamp with a time, or a receipt that tells an age. Before that, and while a device is alone,
a stamp gets an estimate: a time with a caution, and no UTC or order. That also gives back what the fix of V1 took from a device that was alone.

I first hoped that receipts would prove the early stamps. They do not: a holder counts back along its link, and so makes the same mistake. Bounds from the order of the log alone
would be true, but a start has no earlier landmark and a buried device no later one, and those are the stamps that an inquiry wants.

The second half reproduced too: a step of 300 us behind links of 400 us put a note 100 us out. A note now carries the widest that its links were, and its landmarks are widened by that.

Cost: see the table below. In the sample of 0.3, 2 of 70 stamps become estimates, with the same times. Their notes still prove what they did of later stamps.

| after `reconcile` | stamps | estimates | ordered against the row above, before and after |
| --- | --- | --- | --- |
| `field-tunnel.toml` | 5,267 | 23 | 5,226 and 5,208 |
| `examples/accident.toml` | 964 | 6 | 929 and 924 |

The median half-width of a narrowed stamp in the second went from 150.3 to 152.2 us.

Two steps, each too small to show, still put a note 40 us out. Allowing one for each beacon would leave notes no narrower than the stamps, and one for each trail would add about 7 ppm to every note.
But the trails show how far the counter bent against each neighbour's, and one of the two was sound. So a note is now widened by that bend, links' width included. The note's format is the same.

| 300 seeded tunnels, 240 of them with 2 to 6 steps under their links' width | before | after |
| --- | --- | --- |
| mines with a false time | 6 | 0 |
| false times, and the worst | 57, and 832 us | 0 |
| median half-width of a narrowed stamp, with no step and links up to 800 us slow | 436 us | 519 us |
| the same in three mines with good links | 127, 91 and 90 us | 136, 94 and 92 us |

In `examples/accident.toml` the median went from 153.3 to 156.7 us, and 924 rows are ordered as before.

## Notes of earlier releases

At first an archive widened those only if that was by over 200 us, and an excerpt or a file not at all. Now one rule holds: a note counts only as far as the logs at hand bear it out.

- An archive holds every note, of any version, to what `reconcile` would allow today.
- An excerpt works out stretches and steps from the logs that it holds. Where they do not reach from stamp to landmark, an old note gives only an estimate. So does one in a file.
- To leave amended notes out of excerpts would have taken all narrowing from a bundle of an old archive. They are signed again, by a key that is used only then, as the archive may be read-only.
- An old bundle's `timeline.csv` cannot be changed. The second verifier still checks it by its own release's rules, and says which rows are not proven.

I considered keeping the old figures with a caution. The `utc` column would then have been false, or empty for every sound note too.

Cost: the narrowed rows of old archives are wider, by under 500 us in the stored samples, and keep their orders. Each command reads the journal once more for each start that has notes.

## Test

`tests/bugs/inquiry/step_before_the_first_link.py`, and in `tests/inquiry/test_counters.py`, `test_a_note_allows_for_a_step_that_is_smaller_than_its_links_are_wide` and
`test_a_device_that_stays_alone_has_its_stamps_estimated_and_listed`. For several steps, `tests/bugs/inquiry/small_steps_add_up.py` and
`test_a_note_allows_for_many_steps_that_are_each_too_small_to_show`. For earlier releases, `tests/bugs/inquiry/old_excerpt_crosses_a_step.py`.
