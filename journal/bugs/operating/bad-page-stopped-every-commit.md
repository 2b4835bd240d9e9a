# A bad page that only writes meet stopped every commit

Found by the drawn histories of `src/archive/upkeep_test.cpp`.

## How it showed

An open file read back whole, even after a mending, and yet each commit to it failed.

## Cause

SQLite reads its map of pages only to write. Nothing took the file out of use.

## Fix

A commit that meets damage goes to a new file, and the old one is closed.

## Test

`ArchiveUpkeep.NoLastCopyIsDeletedAndEveryFollowerGetsAll`.

## Cost

None.
