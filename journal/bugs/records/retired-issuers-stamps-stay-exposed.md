# Retiring a buried device stranded its stamps

Found by an independent tester of the records (a model).

## How it showed

After `retire --for-good`, the holders neither sent nor reported an exposed stamp.

## Cause

Heirs and far holders both passed over the logs of a device that is shut out.

## Fix

A witness answers for what it has signed for, whatever has become of the issuer.

## Test

`tests/bugs/records/retired_issuers_stamps_stay_exposed.py`.

## Cost

None.
