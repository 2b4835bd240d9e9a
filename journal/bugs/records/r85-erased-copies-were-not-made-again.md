# R85: Copies that a holder erased were never made again

Found by an independent tester of the records (a model).

## How it showed

After a briefly full disk, about 500 stamps stayed at two copies, with `short_of_copies` 0.

## Cause

What a holder erased for room was owed to nobody, lest it be filled and emptied for ever.

## Fix

Such entries count as short, and are offered again after all others. The request says that two archives have them. A neighbour takes them only while a quarter
of its limits stays free, and it erases at an eighth, so they never cause an erasure. One that declines is asked again after 30 s, and then at up to 100 s, or an hour by a battery.
They do not make the mine unhealthy, as full neighbours are the usual state of a long life.

## Test

In `src/device/log`: `NearDebt.WhatHoldersErasedOnABrieflyFullDiskIsCountedAndCopiedAgain` and `.HoldersAtTheirLimitsAreNotFilledAndEmptiedForEver`.
