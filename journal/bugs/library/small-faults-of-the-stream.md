# The stream doubted sound events, repeated one, and pinned retired files

Found by an independent tester of the clients (a model).

## How it showed

Covered events were in doubt, and so were all new ones after one failed reading of the roster. A read-only consumer got a retried event twice. Another tester (a model) found that a stalled consumer kept retired segments on the disk.

## Cause

The stream never asked the covers. A roster counted as read though that had failed. A consumer's own index could not know of retired tries. Writing blocked while the snapshot was held.

## Fix

It asks the covers, reads the roster again, begins its own index from a copy of the shared one, and refreshes the snapshot while its reader stalls.

**Still open:** with no shared index, a try whose first is retired comes as a new event.

## Test

`tests/bugs/clients/covered_events_stay_in_doubt.py`, `tests/bugs/clients/follower_keeps_an_old_roster.py`, `tests/bugs/clients/read_only_consumer_gets_an_event_twice.py`, `tests/bugs/public/stalled_consumer_pins_retired_files.py`.

## Cost

None.
