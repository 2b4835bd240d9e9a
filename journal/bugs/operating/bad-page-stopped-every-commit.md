# A bad page that only writes meet stopped every commit

Found by the drawn histories of `src/archive/upkeep_test.cpp`.

## How it showed

An open file read back whole, even after a mending, and yet each commit to it failed.

## Cause

SQLite reads its map of pages only to write. Nothing took the file out of use.

## Fix

A commit that meets an error of the disk ends that file, and the next goes to a new one. The open file has since become a plain log, which has no such map.

## Test

`ArchiveUpkeep.NoLastCopyIsDeletedAndEveryFollowerGetsAll`.

## Cost

None.
