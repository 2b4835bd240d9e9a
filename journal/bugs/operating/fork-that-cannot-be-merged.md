# A fork cannot be merged after two recoveries

Found by an independent tester of a fleet's upkeep (a model).

## How it showed

`merge --trust-other-key` asked for the key that was in use.

## Cause

Only the latest succession was held against the branch's spare.

## Fix

Each that the branch lacks is.

## Cost

Devices of 0.5 refuse such a merge.

## Test

`fleet/fork_that_cannot_be_merged.py`
