# Another archive stood for a gateway's

Found by an independent tester of the operator's tools (a model).

## How it showed

The audit said `SOUND` with a buried gateway unread, once a new unit had its number, or if another gateway had begun with a copy of its archive. Other testers (models) saw a whole archive called `INCOMPLETE` after a blackout, and a device stay `unread` after its disk was read.

## Cause

How far a gateway was read went by its number alone, and with no such line it counted as read for ever. That note was never synced. A disk's reading did not clear a running device's.

## Fix

Each replaced unit must be read up to its replacement. A gateway lists how far any copy that it began with goes. The note is synced, and either kind of reading clears the other.

Two first tries failed. One took a replaced unit's key for a revoked one, but it is retired, at the instant that the next begins. The other compared the sources' names, but a disk is named by its file and a running device by its folder.

## Test

`tests/bugs/fleet/replaced_gateway_counts_as_read.py`, `tests/bugs/archive/seeded_gateway_stands_for_its_donor.py`, `tests/bugs/power/blackout_makes_a_whole_archive_incomplete.py`, `tests/bugs/earlier/unread_stays_after_a_full_reading.py`.

## Cost

A sync every 5 s. The time between a unit's last note and its replacement stays incomplete, as it does for a gateway that is revoked.
