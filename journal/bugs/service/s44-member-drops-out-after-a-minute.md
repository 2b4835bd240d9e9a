# S44: A member drops out a minute after its start

Found by the sweep of mines as they are installed, seed 70.

## How it showed

A minute after a new era, with no fault, a member stopped stating lines. The mine held over, and was 30 ms wide for minutes.

## Cause

Both of its neighbours restarted just after it, and took their links with them. No link could then close the gap in the watch on its counter, so it was bound to drop all its bounds after 56 s. Meanwhile it joined the datum.

## Fix

A device that is bound to lapse, and has given no time, forecasts nothing and starts afresh at once.

The first guess was that its line could not keep up, as in [S45](s45-line-cannot-keep-up.md). A trace of the lines showed that it had stated none.

## Test

`Restart.AMemberWhoseNeighboursAllStartedJustAfterItDoesNotDropOutAMinuteLater`
