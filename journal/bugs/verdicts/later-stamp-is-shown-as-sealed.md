# Later stamps were shown under a countersigned root

Found by an independent tester of the inquiry (a model). The audit did not say that the seal does not cover them.

## Cause

It looked for new sources, and a gateway adds none.

## Fix

An archive with a gateway among its sources always says so. Comparing the items would be exact, but costs a stocktake in each audit.

## Test

`tests/bugs/inquiry/later_stamp_is_shown_as_sealed.py`.
