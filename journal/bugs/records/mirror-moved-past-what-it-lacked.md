# The mirror moved past what it had not taken

Found by an independent tester of the clients (a model).

## How it showed

It exited 0 with 20 of 20 stamps of a roster's other branch missing, and relieved the gateways of them. It also passed over segments that were attached again, and a gateway that had not migrated. Another tester (a model) saw a mended gateway stay lacking.

## Cause

A bookmark was only a cursor, which moved on past anything refused or skipped. Asking for the next part of a relief vouched for the last, whatever had become of it.

## Fix

A bookmark keeps its gaps, which are asked for again between news. The gateway is lacking until they are filled. A gateway sends even a shorter roster, so that a fork is named and nothing is set aside for it. A part that fails its proof ends the relief.

Holding the cursor at the first gap is simpler, but alarms would then wait behind days of old records at each new connection.

## Test

`tests/bugs/clients/mirror_drops_the_other_history.py`, `tests/bugs/clients/relief_gives_up_what_the_mirror_refused.py`, `tests/bugs/clients/attached_segments_never_reach_the_mirror.py`, `tests/bugs/clients/unmigrated_gateway_counts_as_read.py`, `tests/bugs/public/mended_gateway_stays_lacking.py`.

## Cost

Bookmarks of 0.5 may hide gaps, so each gateway is read once more after the upgrade.
