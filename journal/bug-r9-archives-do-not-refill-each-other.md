# R9: Archives do not refill each other

Found by a reviewer of the records (a model).

## How it showed

Two gateways lost their disks an hour apart, and 232 of 320 erased records were gone.

## Cause

Only devices fill an archive, and they had erased those records.

## Fix

Open: no fix has been tried. A gateway would have to read its archive for another, which neither the cable's messages nor the archive's interface
allow. After the first loss the mine is not healthy, and `status` names the entries, so an operator can merge the other archive in.

## Test

In `src/device/log`: `ArchiveDebt.DISABLED_ArchivesThatAreLostInTurnCostNoErasedRecord`.
