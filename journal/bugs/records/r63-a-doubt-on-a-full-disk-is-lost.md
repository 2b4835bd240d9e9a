# R63: A stamp in doubt on a full disk was lost by a restart

Found by an independent tester of these fixes (a model).

## How it showed

32 keyed events were told an id, and got other stamps after a restart.

## Cause

An unwritten entry with retry keys was kept from the neighbours, so that no key could be there alone. This came with the first fix of R10.

## Fix

That is undone. The entry goes to the neighbours, after the disk has been marked as lacking entries. A full disk can still change that row.

## Test

In `src/device/log`: `RetryKey.GetsTheIdThatItWasToldAfterAFullDiskAndARestartOutOfReach`.
