# Stamps could not be traced after members of the datum restarted

Found by an independent tester of records (a model).

## How it showed

Two members were killed and started again. `trace` gave `NOT ENOUGH EVIDENCE` for 12 of their 26 next stamps, with every disk at hand.

## Cause

Those stamps still rested on the old datum, through neighbours that carried their bounds on the two dead counters. A trace looked for a path within one round, and no round has both starts of a device.

## Fix

Where that decides nothing, the trace does as the neighbours did: each carries its bounds from an earlier round by its own counter, and the second-best rule goes on from them.

## Test

`tests/bugs/records/stamp_after_a_members_restart_has_no_trace.py`.

## Cost

Such a trace is wider, by the rated drift between the two rounds.
