# S16: A rolling restart drops the time a minute later

Found by an independent tester of user reports (a model).

## How it showed

47 s after its neighbours had restarted in turn, a sound device was unsynchronized for 1.3 s.

## Cause

A check of the counter needs a link that reaches back to the last one. Every such link had gone with its neighbour.

## Fix

What a check would find is worked out in every round, and is used when the last such link goes.

## Test

`ClockTrust.StaysWitnessedWhileItsNeighboursRestartInTurn`
