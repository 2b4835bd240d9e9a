# T40: Mended feeds turn a new era back

Found by a second independent tester of the fixes to timekeeping (a model).

## How it showed

Both feeds were 300 s ahead. The daemons were stopped, the feeds mended, and a new era begun. Time went back 266 s, as it does in the last release.

## Cause

[The tie](t33-era-ahead-of-live-feeds.md) had been made against the wrong feeds, and lowered the ceiling by their error.

## Fix

Nothing lowers a ceiling: see [saving every half minute](../../time/saving-every-half-minute.md). The same fault turned time back within an era, where the tie brings the mine back after a blackout. A device waits for its ceiling there too.

A first fix dropped a tie that put the last era before the disk's own recall. A recall was up to ten minutes old, so smaller errors did not show.

## Test

`Restart.FeedsThatWereAheadAlikeAndAreMendedTurnNoTimeBack`
