# V24: A clearing that was lost left stamps in doubt

Found by an independent tester of the inquiry (a model).

## How it showed

A flag cleared while an accuser's disk was full, and all 46 later stamps were in doubt.

## Cause

The journal dropped what it could not write.

## Fix

The first accusation and the last clearing of each neighbour wait, with their own dates, until they can be written.

The same change mends the journal's side of V13. Every raising of a flag is logged. It is the clearing that waits for the ration, and a new accusation
takes its place.

## Test

In `src/device/log`: `Journal.AccusationsAndClearingsWaitForAFullDisk`, `Journal.NeverCallsAFlagClearedWhileItIsUpAndClearsItInTheEnd`.
