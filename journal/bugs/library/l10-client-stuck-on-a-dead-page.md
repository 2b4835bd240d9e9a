# L10: a client never left a dead page

Found by an independent tester of the clients (a model). After a restart with another /dev/shm, an old client said "not running" for good.

## Cause

The old mapping counted as usable when the link could not be opened.

## Fix

A page that refuses, and that the folder's link does not lead to, is left for the socket.

## Test

`ClientTest.ALapsedPageThatTheFolderNoLongerNamesIsLeftForTheSocket`.

## Cost

None.
