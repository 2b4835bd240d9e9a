# The upgrade forgot a loss that 0.4 named

Found by an independent tester of the archive (a model).

## How it showed

A volume was put back from an older backup. Version 0.4 said `lost tail`, and 0.5 `SOUND`.

## Cause

0.4's lists of contents were only tested for being there, and then removed.

## Fix

Where a log of stamps ends before its list says, the volume has a row of `H`, both in place and once it is migrated.

## Test

`tests/bugs/archive/upgrade_forgets_a_known_loss.py`.

## Cost

None. An archive that 0.5 has migrated no longer has those lists.
