# R145: A bad page takes keys that were fetched back

Found by an independent tester of the clients (a model).

## How it showed

A new disk had fetched 1,000 erased keys from the holders. One page then went bad under the running daemon, and 75 of them stamped twice.

## Cause

A running disk that loses rows counts its keys against its index, which knows nothing of those that came back without an entry.

## Fix

If it may have had such keys, it asks the holders again, as it does after a loss that is found at a start. To do so after every loss would hold up a device behind a fall for ten minutes, when its own count shows that nothing is missing.

## Test

`ErasedKeys.ThatCameBackOutlastRowsThatARunningDiskLoses`, in `src/device/log`.
