# R12: What a liar can keep from the records

Found by a reviewer of the records (a model), by reading.

## How it showed

A far holder can answer and keep nothing. Forged lists of neighbours bring holders nearer. An archive has no quota for each issuer. Entries of over
16,000 bytes never reach a gateway.

## Cause

A far holder's word is never tested, and lists of neighbours are not signed.

## Fix

Open: no fix has been tried. Asking a far holder for an entry now and then would find the first. The other three were read again and still hold, but
have not been shown.

## Test

In `src/device/log`: `OneLiar.DISABLED_AFarHolderThatAnswersAndKeepsNothingIsFoundOut`.
