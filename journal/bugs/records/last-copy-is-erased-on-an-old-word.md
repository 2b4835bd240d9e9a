# A holder erased the last copy on a collector's old word

Found by an independent tester of the records (a model).

## How it showed

A holder was off during `collect --free` into a gateway's archive. The archive was lost, and the holder came back and erased the only copy.

## Cause

The issuer passed the acknowledgement on for every place that had ever been collected.

## Fix

`Safety::still_collected` leaves out what a gateway has withdrawn, and what a gateway had but has not confirmed since the last start or change of edition. Letting notices expire was rejected: their age is unknown after a restart, and a holder that was off would then never be freed. Nothing tells a device that a collector's own disk is lost.

The case later failed once under load, with the holder back in 6 s. The issuer's first request was still with its radio. The holder refused its old seal, and the issuer sealed the same words again, though it
knew by then that they were void. Now that request ends there, and the next is made from what is known then.

## Test

`tests/bugs/records/last_copy_is_erased_on_an_old_word.py`, and `OldWord.*`.

## Cost

A holder may be freed a minute later, or once a gateway is back.
