# R70: Freeing after a restart erases first receipts

Found by an independent tester of the records' fixes (a model).

## How it showed

Two witnesses within 19 ms became one within 18 s. The fix of R37 missed it. Version 0.3 does it too.

## Cause

By reading: the issuer asks for receipts again, and gets ones that are dated now. Those count, so the holders erase the first, which no collector has
read.

## Fix

Open: no fix has been tried. 

## Test

`tests/bugs/records/free_after_a_restart_erases_first_receipts.py`
