# A far holder's proof of one log cleared another

Found by an independent tester of the records (a model).

## How it showed

After a far holder was restored from a backup, a stamp that it lacked was `clear: true`.

## Cause

A proof was kept for the holder, though its statement spoke of one log.

## Fix

A proof counts for its log. A check of a holder with several logs is followed by its inventory.

## Test

`tests/bugs/records/proof_of_one_log_clears_another.py`.

## Cost

One more question for each such check.
