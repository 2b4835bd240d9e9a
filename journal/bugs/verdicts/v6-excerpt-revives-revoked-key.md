# V6: An unsealed excerpt revived a revoked key

Found by a reviewer of the inquiry (a model).

## How it showed

A thief's record, collected and exported under the old roster, verified against the new one in both verifiers.

## Cause

Any excerpt's manifest was taken for a seal.

## Fix

An excerpt says whether its manifest is a seal's, and protects a record only then, and only if its sources are dated before the update. Whoever makes a whole excerpt can forge both, as they can a folder of seals, so the root must still be compared.

## Test

`tests/inquiry/test_revocation.py`: `test_only_what_nothing_places_before_the_update_is_void`.
