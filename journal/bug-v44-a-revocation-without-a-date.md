# V44: A revocation without a date

Found by an independent tester of the operator's tools (a model).

## How it showed

A device stamped 31 s after 0.2 revoked it, and `verify` said that its receipts place it before the update.

## Cause

A missing date of signing is taken as never, so every receipt is before it.

## Fix

Open: no fix has been tried. An undated update could be bounded by the next dated one, and the caution worded truly.

## Test

`tests/bugs/inquiry/revocation_without_a_date.py`
