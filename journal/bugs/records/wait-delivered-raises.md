# A dead disk made the wait for delivery raise

Found by an independent tester of the control room (a model).

## How it showed

`wait_delivered` raised an error where it should have returned false, so a local siren would not sound.

## Cause

It asks for the record, and a failure to read that said nothing of delivery.

## Fix

Those failures now carry what the issuer knows of delivery.

## Test

`tests/bugs/records/dead_disk_makes_wait_delivered_raise.py`.

## Cost

If the holders deliver the alarm, the issuer does not learn of it, and says no.
