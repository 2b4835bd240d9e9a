# T59: Feeds that are mended during an upgrade turn time back

Found by an independent tester of the fix of [T40](t40-mended-feeds-turn-time-back.md) (a model).

## How it showed

Both feeds were 40 s ahead. The old daemons were stopped in good order, and the feeds mended. The new daemons went back 13 s, in the same era.

## Cause

An earlier release's recall is up to ten minutes old, and a device did not wait for the ceiling of such a one.

## Fix

The exception is deleted: such a ceiling is waited for [like any other](t50-calendars-set-while-off.md). `status` says for how long.

The host's clock could have been a second witness of how long the old daemon ran after its recall. But the old daemon read that clock only at its start, and it parts from the counter by two minutes a month at 50 ppm, either way.
It may also have been set from the very feeds that were mended.

## Cost

A mine with feeds whose old daemons are stopped in good order, and leave no page, has no mine-wide time for up to 11 minutes, and 6 on average. The package kills them, and then nothing is waited for.
An operator who grew impatient and began an era would have put it that far ahead for good, so [an era waits too](../service/s41-upgrade-ends-the-time.md).

## Test

`Restart.FeedsThatAreMendedDuringAnUpgradeTurnNoTimeBack`
