# A record and a receipt were served from a commit that was not saved

Found by an independent tester of power cuts (a model).

## How it showed

After the last sync of a commit failed, `get` returned the record and a holder gave its receipt. A power cut then undid both.

## Cause

The store was opened again for reading, with the commit in it.

## Fix

The store hides the rows that a failed commit added until that is settled, and `get` serves nothing that is unwritten. A daemon that restarts on a disk that still takes no write cannot tell which rows those were.

## Test

`tests/bugs/power/get_returns_a_record_that_is_not_saved.py` and `tests/bugs/power/holder_signs_for_a_copy_that_is_not_saved.py`.

## Cost

None.
