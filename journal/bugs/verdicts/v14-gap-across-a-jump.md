# V14: A gap was proven across a jump

Found by an independent tester of the inquiry (a model).

## How it showed

`compare` gave 424.145 to 424.188 s for a true 419.148 s.

## Cause

With no scale in common, the counter was used at any distance.

## Fix

Beyond 54 s it needs [an unbroken stretch](../../archive/decision-unbroken-counters.md), and so an archive. Within 54 s it is not used at readings that the counter had
twice.

## Test

`tests/inquiry/test_counters.py`: `test_a_gap_by_the_counter_needs_it_to_be_unbroken`.
