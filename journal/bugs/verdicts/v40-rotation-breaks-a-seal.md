# V40: A rotation broke a seal

Found by an independent tester of the operator's tools (a model).

## How it showed

With no fault, `audit --root` said that an item which the root covers was gone.

## Cause

One checkpoint is signed twice, for the far copy and by the timer. With a rotation between them the signatures differ. Intake took the second as new, and
it replaced the first.

## Fix

A checkpoint whose size and root are held is skipped.

## Test

`tests/bugs/inquiry/rotation_between_checkpoints.py`
