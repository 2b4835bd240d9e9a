# V8: Recovering the authority forks the roster

Found by a reviewer of the code (a model).

## How it showed

Half the mine's stamps neither verified nor reached the archive, while it read Healthy and gave GO.

## Cause

Announcements and health reports compared only version numbers.

## Fix

In part: the fork is found and named, but does not heal by itself.

Both carry the head. Neighbours that differ trade updates backwards until each holds a signed one that contradicts its own, so a forged announcement proves nothing.
`status` warns, and `mine` names the devices and gives no GO. docs/roster.md has a cure by hand that keeps every stamp.

## Options

It cannot be prevented: `recover` cannot ask devices that are cut off, and a mine always has some that are dead.

Each entry signs the head of its roster, so a device that changed sides would leave stamps that nothing verifies. To heal, the roster must embed the abandoned updates, and both
verifiers, the log and the archive must look rosters up by head. Numbers of devices, seatings and eras can collide too. That has not been tried.

## Test

`Membership.TwoHistoriesAreProvenWhereTheyMeetAndCostLittle`, `tests/bugs/radio/two_histories.py`. Open: `Membership.DISABLED_TwoHistoriesBecomeOne`
