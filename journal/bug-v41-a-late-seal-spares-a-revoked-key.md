# V41: A late seal spares a revoked key

Found by an independent tester of the operator's tools (a model).

## How it showed

The seal was made 8 s after the revocation, and `verify` said that it placed the record before the update. Without the seal the record was not
verified.

## Cause

Both verifiers take a manifest that names a roster without the revocation for a seal made before it. No date is looked at.

## Fix

Open: no fix has been tried. Only a countersignature dated before the update, or a root that the caller pins, shows that.

## Test

`tests/bugs/inquiry/seal_after_a_revocation.py`
