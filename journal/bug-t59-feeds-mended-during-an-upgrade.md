# T59: Feeds that are mended during an upgrade turn time back

Found by an independent tester of the fix of [T40](bug-t40-mended-feeds-turn-time-back.md) (a model).

## How it showed

Both feeds were 40 s ahead. The old daemons were stopped in good order, and the feeds mended. The new daemons went back 13 s, in the same era.

## Cause

An earlier release's recall is up to ten minutes old, and a device does not wait for the ceiling of such a one.

## Fix

Open. Waiting is sound, but would leave every mine with sound feeds without a time for up to 11 minutes at its upgrade. Two wrong feeds are outside the assumptions, and the order of the two steps avoids it. So does the page that a killed daemon leaves.

## Test

`Restart.DISABLED_FeedsThatAreMendedDuringAnUpgradeTurnNoTimeBack`
