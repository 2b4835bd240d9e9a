# R28: A replaced unit stranded its far copies

Found by an independent tester of the operator's tools (a model).

## How it showed

Seven buried devices were replaced under their numbers, and 0 of 10 stamps left the far holder.

## Cause

Holders send only for a missing device, and the number reported again.

## Fix

A holder also sends the logs of any issuer one of whose keys has ended, once for each such key and start. A plain rotation so costs each holder one
question for each log.

## Test

In `src/device/log`: `ArchiveDebt.AFarHolderSendsForAUnitThatWasReplacedUnderItsNumber`.
