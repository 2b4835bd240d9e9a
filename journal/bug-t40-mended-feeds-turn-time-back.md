# T40: Mended feeds turn a new era back

Found by a second independent tester of the fixes to timekeeping (a model).

## How it showed

Both feeds were 300 s ahead. The daemons were stopped, the feeds mended, and a new era begun. Time went back 266 s, as it does in the last release.

## Cause

[The tie](bug-t33-era-ahead-of-live-feeds.md) had been made against the wrong feeds, and lowered the ceiling by their error.

## Fix

Partly fixed. A tie is dropped if it puts the last era before the disk's own recall. A recall is up to ten minutes old, so a smaller error, or one that the outage outlasts, may not show.

Two wrong feeds are outside the assumptions. Never lowering the ceiling would cover them, but would put a sound anchored mine nine minutes ahead for weeks.

## Test

`DurableState.FeedsLowerNoCeilingOnceTheDiskHasRefutedThem`; for the rest, `DurableState.DISABLED_FeedsThatWereWrongAlikeLowerNoCeilingBelowATimeGiven`
