# O3: Advice that could not be followed

Found by a reviewer of the operator's tools (a model). A thin device was told to set `tolerated_faults = 0`, which no sealed roster allows. A revoked
one was told to enrol a new key, while `keygen` gives the old one again. Two commands lacked their `sudo`. A cloned card went unnamed in one run of three.

## Cause

Nobody had followed the advice. A clone is known only by a gateway that sees two boots take turns in the reports, which come every 40 s, and only one
twin's report gets through in a round.

## Fix

The advice is rewritten: a revoked device is collected and emptied first.

The clone stays open. It went unnamed for 80 to 100 s in 3 runs of 7, where 0.3 named it in 3 of 3, and in 2 of 3 for the reviewer. A twin whose beacons nobody echoes has no peers, and so
cannot report: since R3 that may be commoner.
A twin that hears a beacon under
its own number and another boot could say so in its report. That has not been tried.

## Test

`tests/bugs/host/advice_for_a_revoked_device.py`; `tests/bugs/host/clone_is_named_soon.py`, which is expected to fail.

## Cost

None.
