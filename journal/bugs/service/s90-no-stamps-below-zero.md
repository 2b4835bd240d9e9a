# S90: A counter below zero issues no stamp

Found by the sweep, as one of the seeds that S22 had put down to full air.

## How it showed

One device issued nothing from its fault on, although the air was 7% full.

## Cause

Its counter had stepped back past zero. The check that refuses a reading which the counter never had took any negative one for that.

## Fix

A negative reading is refused only while the counter is not negative itself. Four of the failing seeds that we opened had such a step.

## Test

`tests/bugs/radio/stamps_below_zero.toml`
