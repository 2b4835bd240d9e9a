# A vehicle counted copies that were erased

Found by an independent tester of the records (a model).

## How it showed

`get` said 3 copies after both holders were freed.

## Cause

A holder told only its contacts, and a vehicle was none.

## Fix

It tells any issuer in reach.

## Test

`tests/bugs/records/vehicle_counts_erased_copies.py`.

## Cost

One question.
