# One receipt invented a thousand lost stamps

Found by an independent tester of the guards (a model). `timeline` and `bundle` exited 1 for entries that never were.

## Cause

One holder's word was taken as proof, though the issuer signs none of it.

## Fix

It takes more holders than may lie. One alone gives the caution `torn tail`, so a true loss that only one holder tells of is no longer a fault.

## Test

`tests/bugs/guards/one_receipt_invents_lost_stamps.py`.
