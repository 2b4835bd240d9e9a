# A merge revives a revoked key, or shuts a live one out

Found by an independent tester of a fleet's upkeep (a model).

## How it showed

A unit replaced another on one branch, and was enrolled by itself on the other. Revoked, it joined again. In service, it said that it was revoked.

## Cause

Devices were matched only by their first keys.

## Fix

After that matching, the merge goes through the keys. One that either branch has ended ends under every number, and one that is live stays with the device that was enrolled with it. A running unit takes the number of whoever holds its key.
The rules of validity are as they were, so that stored rosters still open.

## Test

`fleet/merge_lets_a_revoked_key_back_in.py`; `fleet/merge_shuts_out_a_live_unit.py`; `Merge.RevivesNoKeyAndLeavesEachLiveOneItsUnitWhateverNumberItHad`.

`fleet/drawn_histories_keep_keys_and_zones.py` holds the rule through drawn changes, restores and merges. Version 0.5 fails it.
