# U26: Invariants that neighbours could break

Found by an independent reader of the journal and the manual (a model).

## How it showed

No trigger is known. A sibling of one killed a device in a run of 8,000.

## Cause

`ensure` guarded state in `FarWays`, `Progress` and `Replicator` on which no bound rests.

## Fix

Each is now true by construction, or harmless if false, and those checks are gone.

## Test

None can fail without it. `Falls` and `Storm` cover the code.

## Cost

None.
