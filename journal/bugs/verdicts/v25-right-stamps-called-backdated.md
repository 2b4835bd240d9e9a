# V25: Right stamps were refuted as backdated

Found by an independent tester of the inquiry (a model) and an independent tester of the promises (a model).

## How it showed

After a counter jumped back 380 s, 27 of 27 right stamps were NOT VERIFIED. So was one that waited out a pause of 130 s.

## Cause

A reading that was lower than an earlier entry's was proof enough.

## Fix

The two readings must be in [an unbroken stretch](../../archive/decision-unbroken-counters.md), which neither a jump nor a pause is, and their times must not say
otherwise. An issuer that leaves out trails can so turn the fault into the caution that the stamp was witnessed late; it could already, by making no stamp
in between.

## Test

`tests/inquiry/test_counters.py`: `test_stamps_after_a_jump_back_are_not_backdated`. `tests/inquiry/tampering_test.cpp`:
`AStampThatWaitedOutAPauseIsNoFault`.
