# R426: An emptied far holder counted for two minutes

Found by an independent reader of the journal and the manual (a model).

## How it showed

`status` showed nothing exposed for up to 150 s.

## Cause

Far holders were asked every 90 to 150 s, and one with an empty disk does not know whom to tell.

## Fix

On mains and uncrowded air they are asked every 34 to 56 s.

## Test

`tests/bugs/suspects/status_trusts_an_emptied_far_holder.py`, and `Storm` in `src/device/log/storm_test.cpp`.

## Cost

Nearly three times the questions, for stamps that two archives lack. A battery device still asks as seldom as before.
