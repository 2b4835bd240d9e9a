# V10: Freed entries were called forged

Found by a reviewer of the inquiry (a model).

## How it showed

In about one run of 14, `collect --free` on sound devices reported damaged copies, and the archive kept that.

## Cause

A holder erased an entry and its evidence between the reading of the one and of the other.

## Fix

An entry whose evidence is missing is damage only if the entry is still there.

## Test

`src/device/record/record_test.cpp`: `AnEntryThatIsErasedWhileItIsReadIsNotDamaged`.
