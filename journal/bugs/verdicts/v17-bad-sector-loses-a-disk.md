# V17: One bad sector lost a whole disk

Found by an independent tester of the inquiry (a model).

## How it showed

`collect` took 0 of 200 stamps from a disk with one unreadable sector. One in a `roster` killed it.

## Cause

It hashed each file with plain reads before the salvaging reader had it. Small files were mapped.

## Fix

It hashes through `RawFile`, where zeros stand for a bad sector, and 180 of 200 are taken. Small files are read.

## Test

`tests/inquiry/test_coverage.py`: `test_a_bad_sector_costs_only_its_rows`.
