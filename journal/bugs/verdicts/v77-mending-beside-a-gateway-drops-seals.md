# V77: Mending beside a gateway drops seals

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

It is what the fixes of V11 and V51 left.

## Cause

Seals are copied only if exactly one source is an archive.

## Fix

A new archive takes over the seals of all its sources, and damaged ones too, so that mending hides nothing.
An archive that has sources already names the seals that it left. It does not take them, since a seal from a stolen gateway could spare that key's records.

A tester of the change (a model) found two faults in it. A damaged seal kept out its sound backup, which now mends it. And a device may sign a checkpoint again after a rotation, of which only one was kept,
so two seals broke each other. I had merged sealed archives first, which serves only one. Both signings are kept, and `rotation_between_checkpoints.py` merges two seals.

Mending then copied a damaged countersignature into a sound archive, as another tester (a model) showed. Only one that answers that root is copied.

## Test

`tests/bugs/inquiry/mending_beside_a_gateway_drops_seals.py`, and `test_no_seal_is_dropped_in_silence` in `tests/inquiry/test_any_sources.py`.
