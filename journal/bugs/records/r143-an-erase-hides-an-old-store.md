# R143: An erase hides an old store

Found by independent testers of the core and of the clients (models).

## How it showed

After `collect --free` and a power cut, a backup of `store.db` was put back. Nothing was logged, and a freed retry key stamped twice.

## Cause

An erase of the row that `newest-row` names emptied that file, until the next row was added.

## Fix

It then names the last added of the rows that are left, which is the key's own or a later one. The file is still empty between the erase's commit and that write, which is synced.

## Test

`StoreTest.AnOlderCopyIsToldThoughTheNewestRowHasBeenErased`.

## Cost

One more sync after such an erase.
