# Revoking a replaced unit ends its replacement

Found by an independent tester of a fleet's upkeep (a model).

## How it showed

`revoke OLDKEY` exited 0, and shut the new unit out.

## Cause

Any past key named the device.

## Fix

`revoke` and `retire --for-good` refuse an ended key while a newer one is live. Revoking one key alone would need a new kind of update.

## Test

`fleet/revoking_an_old_unit_ends_the_new_one.py`
