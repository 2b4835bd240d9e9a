# V38: A note crosses a step before the first link

Found by a tester of the fix of V1 (a model).

## How it showed

A device started alone and stamped, and its counter stepped. `reconcile` gave those stamps a proven time that was wrong by the step.

## Cause

Nobody watches a counter before its device has a link.

## Fix

In part: a start's first stretch does not reach back past a trail that has no link. Open: a step in the seconds before the first link. Withholding every
such note would leave undated whatever is stamped as the power returns, which is 416 of the 5,267 stamps of `field-tunnel.toml`. The receipts of such a
stamp could bound it from above without the counter, but a note does not carry them.

## Test

`tests/inquiry/test_counters.py`: `test_no_note_crosses_a_step_of_a_device_that_started_alone`. The rest is
`tests/bugs/inquiry/step_before_the_first_link.py`.
