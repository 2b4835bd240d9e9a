# `timeline --json` never said what was missing

Found by an independent tester of the inquiry (a model). It gave 1 row of 3 events in silence, and so did Python.

## Cause

Warnings were left to a summary that is printed only with `--csv` or `--html`.

## Fix

They go to standard error unless a summary has them. Python passes on what is said after the last row too.

## Test

`tests/bugs/inquiry/json_timeline_hides_what_is_missing.py`.
