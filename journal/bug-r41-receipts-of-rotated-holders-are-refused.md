# R41: Receipts of rotated holders are refused

Found by an independent tester of the core (a model).

## How it showed

Both neighbours' keys were rotated and retired. After an empty disk, every retry of five issued stamps was in doubt, for 20 s each time.

## Cause

A holder answers with the receipt that it stored, which its old key signed. The issuer checks a fresh receipt against live keys only, and drops it in
silence.

## Fix

Open: no fix has been tried. The holder could sign afresh and keep both.

## Test

`tests/bugs/records/retry_after_holders_rotate.py`
