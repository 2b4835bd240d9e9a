# R33: One early capture took the witnesses from its entry

Found by an independent tester of the clients (a model).

## How it showed

20 of 20 synchronized stamps were only the issuer's word.

## Cause

A receipt dates all the stamps of an entry or none.

## Fix

Stamps share an entry only if they are alike in having intervals, and in being over or under 100 s old.

## Test

In `src/device/log`: `Issue.ACaptureThatNeighboursCannotDateSharesNoEntryWithOthers`.
