# V23: An early accusation doubted a whole history

Found by an independent tester of the inquiry (a model).

## How it showed

A crystal failed as the power came back, and every stamp that it had ever made was in doubt.

## Cause

An accuser with no time accused from 1970.

## Fix

Its later trails date the flag by its counter, on [a shared scale](../../archive/decision-shared-timescales.md).

## Test

`tests/inquiry/test_timescales.py`: `test_an_accusation_from_before_its_accuser_had_a_time_spares_the_past`.
