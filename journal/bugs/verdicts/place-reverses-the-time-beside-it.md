# Control codes in names reached the terminal

Found by an independent tester of the inquiry (a model). U+202E in a place reversed the time beside it.

## Cause

Names knew only ASCII's control codes.

## Fix

Names and places are refused, and printed, by the rule for labels.

## Test

`tests/bugs/inquiry/place_reverses_the_time_beside_it.py`.
