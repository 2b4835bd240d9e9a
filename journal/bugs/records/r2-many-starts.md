# R2: Many starts cost a device its copies

Found by a reviewer of the records (a model).

## How it showed

From its 257th start a device's stamps had one copy. After 64 starts a holder's old disk went unnoticed.

## Cause

A holder took 256 logs of one issuer, and an inventory listed the latest 64.

## Fix

Inventories are paged in the order of the logs' ids. A holder takes 16,384 logs of one issuer, and says that it has no room past that. The next page
waits while much is being fetched, and pages beyond what the device's logs could fill are taken one in 12 s.

## Test

In `src/device/log`: `ManyStarts.CostNoCopiesAndAllComeBack`.
