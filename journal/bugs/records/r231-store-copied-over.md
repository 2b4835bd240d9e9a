# R231: A store that was copied over went unnoticed

Found by an independent tester of the core (a model).

## How it showed

`cp` of an old `store.db` over a running one lost stamps from before and after it at the next start.

## Cause

Only a new inode was noticed. Commits then mixed cached pages with the other file's.

## Fix

Before each transaction the file's date is compared with what the last one left. If it differs, the store is written again from what can still be read, and a loss is reported, so that the device checks its logs against its neighbours.

## Test

`tests/bugs/records/store_copied_over_is_not_noticed.py`.

## Cost

What is in no cache and has no other copy is still lost, and so reported. A copy that begins and ends within one commit is not seen. inotify would see it, but a user has only 128 of those, and the lab runs thousands of daemons.
