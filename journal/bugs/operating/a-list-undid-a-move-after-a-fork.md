# A list undid a move that only a merged branch had made

Found by an independent tester of the operator's tools (a model).

## How it showed

After a restore, one update and a merge, the unedited spreadsheet took a controller out of its zone.

## Cause

A device's earlier details were sought only in the roster's own line of versions.

## Fix

They are sought in merged branches too, by key.

## Test

`fleet/list_undoes_a_move_after_a_fork.py`.

## Cost

None.
