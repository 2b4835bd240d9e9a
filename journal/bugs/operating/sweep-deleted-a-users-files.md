# The sweep of drafts deleted a user's files

Found by an independent tester of the operator's tools (a model), in a fix of this release.

## How it showed

`export --out X` removed an earlier excerpt called `X.` and a date in microseconds.

## Cause

Any 16 hexadecimal digits passed for a draft's.

## Fix

Half of a draft's digits are now a check on its name.

## Test

`tests/bugs/archive/export_deletes_files_beside_it.py`.

## Cost

Drafts that 0.5 left beside a user's files stay.
