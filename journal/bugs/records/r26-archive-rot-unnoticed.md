# R26: a bad sector in an archive was never noticed

Found by an independent tester of the records (a model). With one page zeroed and the file's date kept, the archive had 54 of 60 stamps, and the
gateway vouched for all.

## Cause

Only a change of size or date made the gateway read a volume again.

## Fix

The gateway reads its volumes through in turn, past the page cache. It mends a damaged one and tells the mine to send again what is gone.

## Test

`KeptArchiveTest.ASectorThatGoesBadIsFoundUnasked`.

## Cost

Up to a thirtieth of the archive thread's time, with 30 s between passes. Batches wait while one volume is read.
