# R101: One bad page costs a block of an earlier release's archive

Found by reading, after the fix of R34.

## How it showed

The page with a block's terms was zeroed, and up to 256 entries could not be read.

## Cause

Blobs that entries share got their second copy only when an entry was added to their block.

## Fix

A gateway adds the missing copies when it first reads a volume through. An archive that no gateway keeps is never written unasked: collecting it into a new one does the same.

## Test

`KeptArchiveTest.AVolumeOfAnEarlierReleaseIsGivenItsTwins`

## Cost

One more scan of each volume after each start of a gateway.
