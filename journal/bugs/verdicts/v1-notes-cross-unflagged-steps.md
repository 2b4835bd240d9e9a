# V1: Notes cross a step that nobody flagged

Found by a reviewer of the inquiry (a model).

## How it showed

`reconcile` narrowed right stamps to wrong ones. One missed UTC by 187 ms at ±7 ms with no caution, and 11 orders were false.

## Cause

A note was withheld only for an accusation. A device that is alone, or whose links are wide, is accused by nobody: it widens its own bounds, and the note
took that back.

## Fix

A note uses only landmarks in [an unbroken stretch](../../archive/decision-unbroken-counters.md). An earlier landmark by itself narrows only a stamp that lacks that
scale, since the device knew of it and all that it added is doubt of its counter.

Cost: on a side that is cut off and never heals, 98 of 1,371 stamps are no longer narrowed. A device that was alone for 350 s keeps 20 stamps undated.

## Test

`tests/inquiry/test_counters.py`: `test_no_note_crosses_a_step_that_slow_links_hid` and `test_no_note_crosses_a_step_that_nobody_was_there_to_see`.
