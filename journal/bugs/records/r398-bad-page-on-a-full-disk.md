# R398: A full disk with a bad page could not be freed

Found by an independent tester of the records (a model).

## How it showed

`collect --free` failed at the bad page, and the device went on refusing stamps and alarms.

## Cause

Salvaging needs room, freeing needs a collector to read the rows, and any read across the page failed whole.

## Fix

A collector's reads go key by key round a page that cannot be salvaged yet. The device's own reads still fail, as it must not take an unread row for one that never was.

That alone freed nothing. A commit gives free pages back by moving the file's last ones, and so failed at the bad page too. So a damaged file keeps its free pages, wiped, and new rows use them.
Once most rows are gone, the journal's reserve is given up to make room for the salvage.

## Test

`tests/bugs/records/bad_page_stops_collect_free.py`, and `FullDisk.ACollectorReadsRoundABadPageThatThereIsNoRoomToSalvage`.

## Cost

None on a sound disk. A bad page of the index of keys still fails the read.
