# V44: An undated revocation was said to come after any record

Found by an independent tester of the operator's tools (a model).

## How it showed

A device that 0.2 had revoked stamped 31 s later, and `verify` said that its receipts placed the record before the update.

## Cause

An update with no date of signing was taken to have been signed after everything, and the caution stated that as fact.

## Fix

The caution says only what the record stands on. Such a record is not void: the update does not say when it was signed, so the authority may have reached
back past a sound stamp.

## Test

`tests/bugs/inquiry/revocation_without_a_date.py`
