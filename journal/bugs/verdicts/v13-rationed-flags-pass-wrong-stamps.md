# V13: Flags past their ration passed wrong stamps

Found by an independent tester of the inquiry (a model).

## How it showed

A counter jumped every 100 s. From the twelfth time some flags were in no journal, and 3 of 18 pairs were proven in the wrong order.

## Cause

A device logged eight flags against one neighbour at once and then one in five minutes, but logged each clearing.

## Fix

This is the verdict's side, for journals that are already written. The audit replays that ration on the accuser's counter, and a spell lasts until its
accuser could have logged another. A journal does not say which release wrote it, so a crystal that fails more than eight times in quick succession is in
doubt for up to five minutes more than it need be.

## Test

`tests/inquiry/test_counters.py`: `test_a_crystal_that_fails_again_and_again_is_in_doubt_each_time`.
