# A seal covered a commit that a power cut took

Found by an independent tester of the operator's tools (a model), in a fix of this release.

## How it showed

After a blackout, `audit` said that 3 items under a root were gone.

## Cause

Readers see a whole commit that has yet to be synced, and `seal` is a reader.

## Fix

A seal leaves such a commit to the next.

## Other ways

To sync it from `seal` would hang that on a stalled disk, and the commit could still fail.

## Test

`tests/bugs/archive/seal_covers_a_commit_that_is_lost.py`.
