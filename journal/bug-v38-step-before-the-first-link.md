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

Open: two steps, each too small to show, put a note 40 us out. Any number of them is a fault of rate that no link sees, and allowing one for each beacon would leave notes no narrower
than the stamps. An excerpt under an earlier release's root knows of no stretch.

## Test

`tests/bugs/inquiry/step_before_the_first_link.py`, and in `tests/inquiry/test_counters.py`, `test_a_note_allows_for_a_step_that_is_smaller_than_its_links_are_wide` and
`test_a_device_that_stays_alone_has_its_stamps_estimated_and_listed`. The rest is `tests/bugs/inquiry/small_steps_add_up.py`.
