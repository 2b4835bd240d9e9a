# R31: Retry keys filled a disk for good

Found by an independent tester of the records (a model) and an independent tester of stress (a model).

## How it showed

On a disk of 16 MB the stamps between visits fell from 36,352 to none.

## Cause

The 65,536 that keys outlast were counted in entries of up to 64 keys, and a full disk dropped none.

## Fix

At least 65,536 keys of erased stamps stay. A full disk keeps as many as fit in a sixth of the most room that it has had since the start, and at least
4,096. The same disk then takes about 17,000 stamps after each visit. A first version went by the size of the store, and a tester showed that five
seconds of another file then cost most keys.

## Test

In `src/device/log`: `RetryKeys.*`.
