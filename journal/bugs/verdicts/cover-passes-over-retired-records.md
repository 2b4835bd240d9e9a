# `revoke --all` passed over retired records in silence

Found by an independent tester of the operator's tools (a model). They were in doubt once attached, and the command had named none.

## Cause

It reads only the entries that are held.

## Fix

It says that those are in doubt, and how to cover them. Refusing would hold up a revocation, which is urgent.

## Test

`tests/bugs/inquiry/cover_passes_over_retired_records.py`.
