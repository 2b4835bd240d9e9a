# The stream doubted sound events, repeated one, and pinned retired files

Found by an independent tester of the clients (a model).

## How it showed

Covered events were in doubt, and so were all new ones after one failed reading of the roster. A read-only consumer got a retried event twice. Another tester (a model) found that a stalled consumer kept retired segments on the disk.

## Cause

The stream never asked the covers. A roster counted as read though that had failed. A consumer's own index could not know of retired tries. Writing blocked while the snapshot was held.

## Fix

It asks the covers, reads the roster again, and refreshes the snapshot while its reader stalls. A retired segment leaves its retry keys behind, so any consumer can make the index again.

Copying the shared index was tried first, and failed: there is none until a consumer that may write has run. The copy stays for what 0.5 has retired.

## Test

`tests/bugs/clients/covered_events_stay_in_doubt.py`, `tests/bugs/clients/follower_keeps_an_old_roster.py`, `tests/bugs/clients/read_only_consumer_gets_an_event_twice.py`, `tests/bugs/public/stalled_consumer_pins_retired_files.py`.

## Cost

About 30 bytes stay for each keyed stamp that is retired.
