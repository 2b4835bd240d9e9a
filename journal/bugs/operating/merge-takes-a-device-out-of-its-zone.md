# A merge takes a device out of its zone

Found by an independent tester of a fleet's upkeep (a model).

## How it showed

A zone got a GO with its controller dead. On one branch the controller had been moved and brought back. In another case one branch had parked it with no zone.

## Cause

A move that was undone counted as none. No zone means everywhere, but nowhere for a parked device.

## Fix

Zones are united whenever both branches have ever changed them. A device that one branch has put to work in a zone is not left parked with none.

## Test

`fleet/merge_undoes_a_move_back.py`; `fleet/merge_takes_a_device_out_of_every_zone.py`
