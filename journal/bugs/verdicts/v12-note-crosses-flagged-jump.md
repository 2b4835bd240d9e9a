# V12: A note crossed a flagged jump

Found by an independent tester of the inquiry (a model).

## How it showed

After a blackout, three sound stamps got a UTC of ±16 ms that was 5 s wrong, though eight neighbours had flagged the jump.

## Cause

The flags were dated by a group's time, which lagged by the blackout, and were looked for in mesh time.

## Fix

Flags are held against answers on [a shared scale](../../archive/decision-shared-timescales.md), and a note needs [an unbroken stretch](../../archive/decision-unbroken-counters.md).

## Test

`tests/inquiry/test_counters.py`: `test_no_note_crosses_a_jump_that_was_flagged_in_group_time`.
