# A misspelt zone or an old list left a dead device out of a GO

Found by a model that read the manual and the journal for what they admit.

## How it showed

With `levle-3` in one cell, or last month's list loaded again, level 3 got a GO beside a dead controller.

## Cause

Any text was a zone, and any changed cell was an edit.

## Fix

`check_new_zones` refuses a zone that looks like another, and any new zone in a list, until `--new-zone` confirms it. A list that takes a device back to earlier zones is refused.

Confirming every new zone in `move` and `admit` too was weighed and dropped: a typed zone is read by the one who types it, and every documented first use of a zone would have broken. Those commands warn instead. An old copy cannot be told from an edit that moves one device back, as the two files can be equal byte for byte.

## Test

`suspects/go_leaves_out_a_dead_device.py`, `suspects/old_list_moves_a_device_back.py`, `Zones.ASlipIsRefusedAndAListsNewZoneNeedsConfirming`.

## Cost

A list with a new zone needs `--new-zone`, and a move back needs `move` or `--overwrite`. A wrong number in `move`, as in `level-8`, only draws the warning.
