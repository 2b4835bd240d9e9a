# R41: Receipts of rotated holders are refused

Found by an independent tester of the core (a model).

## How it showed

Both neighbours' keys were rotated and retired. After an empty disk, every retry of five issued stamps was in doubt, for 20 s each time.

## Cause

A holder answers with the receipt that it stored, which its old key signed. The issuer checks a fresh receipt against live keys only, and drops it in
silence.

## Fix

A holder whose stored receipt is by a retired key sends a statement with it. The old receipt keeps its date, and the statement shows that the holder
has the entry now. Signing afresh would have replaced the better receipt.

## Test

`tests/bugs/records/retry_after_holders_rotate.py`

In `src/device/log`: `NearDebt.ReceiptsByKeysThatHaveBeenRetiredStillCountFromTheirHolders`.
