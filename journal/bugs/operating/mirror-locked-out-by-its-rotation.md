# Rotating the mirror's key stopped every event

Found by an independent tester of the clients (a model).

## How it showed

Once the old key was retired, the mirror was refused for good, with the new key beside it.

## Cause

It preferred the old key until its roster had retired that, and a gateway that refuses sends no roster.

## Fix

On a refusal it tries `key.next`.

## Test

`tests/bugs/clients/mirror_is_locked_out_by_its_own_rotation.py`.

## Cost

None.
