# V41: A late seal spared a revoked key

Found by an independent tester of the operator's tools (a model).

## How it showed

The seal was made 8 s after the revocation, and `verify` said that it placed the record before the update.

## Cause

A manifest that names a roster without the revocation was taken for a seal made before it.

## Fix

If a seal has a source that is dated after the update's signing, a record that rests on it is in doubt, and the finding says why. It is not void, because
an authority that backdates its signing looks just the same, and a seal is the only defence against that. The caution says what the record stands on, and
no more.

## Test

`tests/bugs/inquiry/seal_after_a_revocation.py`, and in a mine with true time `tests/inquiry/test_revocation.py`.
