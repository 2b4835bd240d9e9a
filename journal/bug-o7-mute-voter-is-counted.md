# O7: `revoke` counts a voter that cannot write

Found by an independent tester of the operator's tools (a model).

## How it showed

With two voters of ten dead and one on a read-only disk, `revoke` took the quorum away in silence.

## Cause

Any running device answered a census.

## Fix

A device whose last save failed does not answer. A flag in the answer would do no more, as no command has a use for a device that cannot vote.

## Test

`Census.CountsNoDeviceThatCannotVote`
