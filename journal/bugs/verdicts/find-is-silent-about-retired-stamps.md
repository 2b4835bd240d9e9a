# `find` was silent about what was missing

Found by an independent tester of the inquiry (a model). It gave the later of two stamps, and exited 0.

## Cause

It returned before the warnings once it had found anything.

## Fix

It shares the ending of `timeline`.

## Test

`tests/bugs/inquiry/find_is_silent_about_retired_stamps.py`.
