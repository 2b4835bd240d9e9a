# L52: `get` cannot replace a damaged file of receipts

Found by an independent tester of the clients (a model). Version 0.3 has it too.

## How it showed

`get ID --out R` failed for as long as `R.receipts` was cut short, and advised running the same command.

## Cause

It merges the receipts that are there with those that it fetches, and gave up if it could not read them.

## Fix

The file is moved aside, with a warning.

## Test

`tests/bugs/host/get_over_damaged_receipts.py`

## Cost

None.
