# A span just before a visit was called complete

Found by an independent tester of the inquiry (a model). An alarm that was captured before the visit and stamped after it was in no row and no open tail.

## Cause

`past head` had none of the margin that other tails have.

## Fix

It has that margin on its early side. Roots of 0.5 do not oblige an excerpt to show it, though new excerpts do.

## Test

`tests/bugs/inquiry/span_before_a_visit_has_no_open_tail.py`.
