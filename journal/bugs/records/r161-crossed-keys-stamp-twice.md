# R161: Crossed keys stamp twice

Found by an independent tester of the core (a model). The fix of L53 caused it.

## How it showed

A program sent the socket two requests at once, and a key was the first of one and the second of the other. It got two stamps. So did a request with only a second key.

## Cause

First and second keys that were in hand were in separate tables, and a request with no first key was not looked up.

## Fix

A request that is let in claims all its keys in one table. A lone second key counts as the first.

## Test

`RetryKey.StampsOnceThoughItIsTheFirstOfOneRequestAndTheSecondOfAnother`, in `src/device/log`.
