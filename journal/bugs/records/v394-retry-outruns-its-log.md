# V394: A retry was stamped again while its log was coming back

Found by an independent tester who recorded clients' requests (a model).

## How it showed

A battery device with 150 stamps lost its disk. Of 30 retries, 9 to 17 got a second stamp.

## Cause

The search for a key gave up after 12 s, even while holders were sending the log.

## Fix

It goes on if, at the pace so far, the log will be back within 55 s. Alarms do not wait. Entries come back newest first, 64 at a time, so that in a longer log the likely retries are found first. Waiting for any log would hold up new keyed events for hours, and answering *in doubt* would refuse them.

## Test

`tests/bugs/recorder/retry_is_stamped_again_beside_its_holders.py`.

## Cost

A new keyed event can wait 55 s after a lost disk. A retry of an old entry in a long log can still be stamped again.
