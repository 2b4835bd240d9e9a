# O3: Advice that could not be followed

Found by a reviewer of the operator's tools (a model). A thin device was told to set `tolerated_faults = 0`, which no sealed roster allows. A revoked
one was told to enrol a new key, while `keygen` gives the old one again. Two commands lacked their `sudo`. A cloned card went unnamed in one run of three.

## Cause

Nobody had followed the advice. A clone was known only by a gateway that saw two boots take turns in the reports. A twin whose beacons nobody echoes has no peers, and so
cannot report. Since R3 it went unnamed in 3 runs of 7.

## Fix

The advice is rewritten: a revoked device is collected and emptied first.

Neighbours name a clone, as they open both twins' beacons even if they serve only one. Two starts run at once if each has echoed a beacon that was sent after the other was heard.
No restart, delay or replay makes that so. The proof goes in the neighbour's report, and counts as an accusation does: unless its one author is known to be no neighbour.

## Options

A twin could report a beacon that it hears under its own number. But it cannot authenticate that, so a replay or a second mine would stop a blast.

## Test

`tests/bugs/host/advice_for_a_revoked_device.py`; `TwinWatch.*`; `MineViewTest.ATwinThatCannotReportIsNamedByItsNeighbours`; `tests/bugs/host/clone_is_named_soon.py`.

## Cost

56 bytes for each contact. No traffic, unless there is a clone.
