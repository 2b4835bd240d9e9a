# R65: A bad page forgot keys that holders had

Found by an independent tester of these fixes (a model).

## How it showed

After the issuer had erased 1,024 stamps, one bad page made 84 of their keys stamp twice.

## Cause

Keys were written again only from entries that the disk should have.

## Fix

If keys are still missing, the erased entries that neighbours hold are fetched back, and later erased again. The long-life test showed that they must
not be owed copies meanwhile.

## Test

In `src/device/log`: `RetryKey.OfAnErasedEntryComesBackFromAHolderIfItsRowIsLost`.
