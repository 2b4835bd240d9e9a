# V40: A rotation breaks a seal

Found by an independent tester of the operator's tools (a model).

## How it showed

With no fault, `audit --root` said that an item which the root covers was gone.

## Cause

One checkpoint is signed twice, for the far copy and by the timer. With a rotation between them the signatures differ. Intake takes the second as new,
and the volume keys it by size and root only, so it replaces the first.

## Fix

Open: no fix has been tried. A checkpoint whose size and root are held should be skipped.

## Test

`tests/bugs/inquiry/rotation_between_checkpoints.py`
