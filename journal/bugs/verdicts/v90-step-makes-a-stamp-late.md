# V90: A step forward made a stamp `unwitnessed`

Found by a reviewer of the inquiry (a model).

## How it showed

By reading: a receipt's age is counted on the issuer's counter, so a step adds to it.

## Cause

The greater of that age and the delay in mesh time was taken, whatever the counter had done.

## Fix

Where mesh time gives the delay, the counter's counts only within an unbroken stretch.

## Test

`AnAgeThatIsCountedAcrossAStepDoesNotMakeAStampLate` in `tests/inquiry/tampering_test.cpp`.
