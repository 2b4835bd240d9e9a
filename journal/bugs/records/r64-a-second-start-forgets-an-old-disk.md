# R64: A second start forgot that the disk was old

Found by an independent tester of these fixes (a model).

## How it showed

A store was found old, the daemon was killed 10 s later, and 20 of 20 keys stamped twice.

## Cause

The mark was written lazily, and the store reports its loss only once.

## Fix

The mark is written at once.

## Test

In `src/device/log`: `RetryKey.WaitsThroughAPowerCutSoonAfterTheDiskWasFoundOld`.
