# V86: Rows of the index of trails could be removed with no fault

Found by a reviewer of the inquiry (a model).

## How it showed

By reading: `trace` would then have too little evidence, in an archive that is SOUND.

## Cause

No root covers the index, and the audit did not look at it.

## Fix

The audit checks that it leads to every trail. Collecting an entry again puts its rows back, which is also how a gateway mends a volume.

## Test

`ATrailThatIsTakenOutOfTheIndexIsMissedAndCollectedAgain` in `tests/inquiry/tampering_test.cpp`.
