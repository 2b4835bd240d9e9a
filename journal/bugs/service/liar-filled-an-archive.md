# One liar used up a sound sensor's room, or the disk's inodes

Found by an independent tester of the guards (a model).

## How it showed

Its receipts took a sensor over its quota, and its made-up starts took every inode. Either way a sound alarm was not delivered.

## Cause

Any number of one holder's receipts were kept for a place, and charged to the issuer. Each log had a file in `heads/`.

## Fix

A gateway keeps three of a holder's receipts that date an entry, and three that do not. Alarms pass a quota at 20 bytes a second. Each device has heads for its 32 latest logs.

**Still open:** receipts for places that never were still count against the issuer's other records.

## Test

`tests/bugs/guards/receipts_use_up_a_sound_sensors_room.py`, `tests/bugs/guards/new_starts_fill_the_archives_disk.py`.

## Cost

One more look-up for each place that gets a receipt.
