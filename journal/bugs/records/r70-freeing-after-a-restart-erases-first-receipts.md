# R70: Freeing after a restart erases first receipts

Found by an independent tester of the records' fixes (a model).

## How it showed

Two witnesses within 19 ms became one within 18 s. The fix of R37 missed it. Version 0.3 does it too.

## Cause

The issuer asks for receipts again, and gets ones that are dated now. Those count, so the holders erase the first, which no collector has
read.

## Fix

An entry is *spared* whenever the disk may have lost its receipts: it is short of them at a start, it is fetched back, or a read finds them gone. A holder is
told to erase a spared entry only once the issuer has that holder's own receipt again. The issuer asks first the neighbours that have the entry, and they answer
with the receipt that they signed at first.

Judging receipts by how prompt they are was considered, as it needs no state. But a stamp that was made in a cut has no prompt receipt, and its copies would
never be freed.

## Test

`tests/bugs/records/free_after_a_restart_erases_first_receipts.py`, and in `src/device/log`: `FirstReceipts.OutlastAFreeingAfterTheIssuerHasLostThem`.

## Cost

A holder that was away keeps such entries until it is collected itself, or needs the room.
