# A gateway blamed the mine for its own pause

Found by an independent tester of the pages (a model).

## How it showed

For seconds it showed 13 devices as cut off, and advised replacing its archive's disk.

## Cause

Ages and the disk's stall were measured through the pause.

## Fix

After a gap in its timer, the daemon reports as if it had just started, and gives the disk its time again.

## Test

`fleet/paused_gateway_blames_the_mine.py`.

## Cost

None.
