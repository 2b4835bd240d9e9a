# O7: `revoke` counts a voter that cannot write

Found by an independent tester of the operator's tools (a model).

## How it showed

With two voters of ten dead and one on a read-only disk, `revoke` took the quorum away in silence.

## Cause

Any running device answered a census.

## Fix

A device whose last save or write failed, or whose disk is full or read-only, does not answer. At first only the timekeeper's saves counted, which are rare in a calm mine, as a second tester found. A flag in the answer would do no more, as no command has a use for a device that cannot vote.

## Test

`Census.CountsNoDeviceThatCannotVote`; `tests/bugs/radio/revoke_counts_failed_disks.py`
