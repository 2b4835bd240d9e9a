# Revoking with `--all` cleared a proven clone

Found by an independent tester of the inquiry (a model). The second unit's record became plain VERIFIED.

## Cause

`--all` looked only for forks within a start, and any overlap of a revoked key was lowered to a caution.

## Fix

`--all` refuses an overlap. One stays a fault if covers hold both starts.

## Test

`tests/bugs/inquiry/revoking_clears_a_proven_overlap.py`.
