# A new number parts two gateways, or strands a device

Found by an independent tester of a fleet's upkeep (a model).

## How it showed

Gateways whose numbers a merge swapped no longer found each other. A device that was renumbered on a full disk exited 2 at each start.

## Cause

The cable kept its first number. The store was claimed by number, and checked against a roster that had not been saved.

## Fix

The cable is opened again, and the store's owner has a key.

## Test

`fleet/merge_parts_two_gateways.py`; `fleet/merge_strands_a_device_with_a_full_disk.py`
