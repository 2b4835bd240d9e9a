# L60: `stamp --out-dir` is dated after it has waited for the folder

Found by an independent tester of the clients (a model).

## How it showed

While another command wrote 8,000 records to that folder, an alarm was signed 25 s late, to within 29 us.

## Cause

A fix for commands that race took the folder's lock even to look at a record, and that came before the clock was read.

## Fix

Only writing takes the lock. A look treats a record that vanishes as absent, and the check of a destination asks about the file once.

## Test

`tests/bugs/host/stamp_does_not_wait_for_the_folder.py`; `tests/bugs/host/stamp_command.py` has the race.

## Cost

None.
