# `--around` missed what followed a new era

Found by an independent tester of the inquiry (a model). An alarm 58 s after a fall was not within 90 s of it.

## Cause

The span was made from mesh time alone, which was 100 s from true time.

## Fix

It takes in the stamp's bounds on true time too. In a mine that is far astray, that selects more than was asked for.

## Test

`tests/bugs/inquiry/around_a_stamp_misses_the_next_era.py`.
