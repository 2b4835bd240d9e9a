# Signing the survey made a near copy clear

Found by an independent tester of the records (a model).

## How it showed

In a loop, a copy 8 devices off became `clear: true` once the true survey was signed.

## Cause

The distance was judged only when the copy was made.

## Fix

`FarHolders::refuted` judges every far copy again at each start and each roster, and what fails is owed again.

## Test

`tests/bugs/records/survey_makes_a_near_copy_clear.py`.

## Cost

One walk of the survey for each far holder, at each update.
