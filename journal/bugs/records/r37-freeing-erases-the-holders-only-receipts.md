# R37: Freeing erased the only receipts, at their holders

Found by an independent tester of these fixes (a model).

## How it showed

After a power cut, or on a full disk, `collect --free` left 20 of 20 stamps, or 32, with no witness anywhere.

## Cause

The issuer's receipts had not reached its disk, so the collector did not get them. The holders then erased theirs on its notice.

## Fix

The issuer keeps entries whose receipts came after the collector began to read. Where it may have lost them, or could not write them, it erases its
own entry and tells holders to keep theirs. Keeping those too would let a full disk never be freed. Such copies stay until the holder is collected or
needs the room.

## Test

In `src/device/log`: `Collector.*`.
