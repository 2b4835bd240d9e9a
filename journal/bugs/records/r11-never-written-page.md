# R11: a sound store was called damaged

Found by a reviewer of the hosts (a model). A commit that wrote and erased led to a salvage, for 2 seeds of a random workload. It was not seen on
daemons.

## Cause

SQLite does not write a page that it adds and frees in one transaction. If the page has left its cache it reads it again, and zeros have no sum.

## Fix

The device's store runs with `cache_spill=OFF`. Accepting a page of zeros instead would hide real damage.

## Test

`StoreChurn.AWriteAndAnEraseInOneCommitAreNoDamage`.

## Cost

A commit's pages stay in memory, which the disk queue's limit of 4 MiB bounds.
