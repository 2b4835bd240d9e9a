# V77: Mending beside a gateway drops seals

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

It is what the fixes of V11 and V51 left.

## Cause

Seals are copied only if exactly one source is an archive.

## Fix

A new archive takes over the seals of all its sources, and damaged ones too, so that mending hides nothing. Sealed archives are merged first, as a device may sign a checkpoint twice and only one is kept.
An archive that has sources already names the seals that it left. It does not take them, since a seal from a stolen gateway could spare that key's records.

## Test

`tests/bugs/inquiry/mending_beside_a_gateway_drops_seals.py`, and `test_no_seal_is_dropped_in_silence` in `tests/inquiry/test_any_sources.py`.
