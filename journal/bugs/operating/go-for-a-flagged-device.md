# A flagged or cloned device got a GO

Found by an independent tester of the fleet's tools (a model).

## How it showed

It did for 36 s after three neighbours flagged it, for 35 s after the gateway restarted, and for good from 95 s after a cable failed.

## Cause

Only the device was asked. Flags came from its neighbours' periodic reports, and a missing report counted as no flag. The mark of a clone lapsed with its report.

## Fix

Up to six neighbours of each device are asked with it, and one more than may lie must answer. Fewer do where liars could otherwise stop a blast by keeping quiet. Only a later report clears a clone.

Two other designs were weighed, and not built. Needing every neighbour lets any dead device beside a zone stop its blast. Needing fresh periodic reports leaves the first 36 s, and refuses sound zones beyond a lost cable.

A clone that shares no neighbour with its original is still known only from reports: so not at first, and not if it starts beyond a lost cable.

## Test

In `tests/bugs/fleet`: `go_for_a_device_that_was_just_flagged.py`, `go_after_a_gateway_restarts.py`, `go_for_a_flagged_device_beyond_a_lost_cable.py`. `MineViewTest.WithholdingTheNeighboursAnswersNeverGivesAGo` tries every set of answers.

`drawn_silences_never_give_a_go.py` withholds evidence in drawn ways, on whole programs. Version 0.5 fails it.

## Cost

A question also takes the answers of the zone's fringe, or up to seven for a lone device. A neighbour that has just died delays it by up to 3.3 s.
