# V57: A flag beside a new era doubted a whole start

Found by a tester of the fix of V23 (a model), and by seed 223 of the seeded mines.

## How it showed

With no feed, a fault of 30 s and a new era put all of a start's stamps in doubt.

## Cause

Two eras share no scale, and a spell then counted against any start that its accuser had ever heard.

## Fix

Only the links around the spell count, and across eras only the first or last 80 s of a start. A flag from the last minute of its accuser's start
counts against the first 80 s of each start in the next era, whether or not its accuser heard it, since nothing shows which of them came first.

## Test

`tests/inquiry/test_timescales.py`: `test_an_accusation_in_one_era_spares_the_stamps_of_another` and
`test_a_flag_that_is_up_as_an_era_ends_reaches_into_the_next`.
