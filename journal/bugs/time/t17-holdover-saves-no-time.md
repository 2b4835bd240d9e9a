# T17: A device in holdover stops saving its time

Found by an independent tester of timekeeping (a model).

## How it showed

A survivor that followed a group on another time went back three minutes after a restart and a new era.

## Cause

The recall was renewed only while there was a group's time to steer by, and a plausible rate.

## Fix

It is renewed in every round in which the clock is set and trusted, with the clock itself as the guess if there is no other.

## Test

`Timekeeper.ALoneSurvivorInAGroupOnAnotherTimeGoesOnSavingTheTimeThatItGives`
