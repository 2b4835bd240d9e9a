# V2: Mesh time was held against the dates of keys

Found by a reviewer of the inquiry (a model).

## How it showed

Revoking a destroyed device voided its earlier stamps where mesh time led UTC. Where it lagged, 31 of 257 sound stamps had a "false date" after a rotation.

## Cause

`earliest_instant` and `latest_instant` fell back on mesh time, and receipts did the same.

## Fix

Only bounds on true time date a record. A receipt's mesh time dates it only if its entry is anchored, which keeps the check on witnesses that were enrolled
afterwards. An update that says it was signed before the roster was sealed counts as undated. The second verifier keeps the old rule for bundles that were
written under it.

Cost: in a mine with no feed, a revoked key's records all verify, with the caution that they may be backdated. I looked for evidence that needs no clock
and found none: a thief's stamp and a destroyed device's both have sound neighbours' receipts until the update arrives.

## Test

`tests/inquiry/test_timescales.py`: `test_keys_are_not_dated_by_a_mine_that_is_a_day_behind`. `tests/inquiry/test_revocation.py`:
`test_mesh_time_is_not_held_against_the_date_of_a_revocation`. Its other test asserted the old rule in a mine with no feed, and now runs in one with three.
