# S9: Restarting every daemon loses the time

Found by a reviewer of the install guide (a model).

## How it showed

Six daemons with the default roster were restarted together, with no reboot. None had a time again without a new era.

## Cause

Only a battery's calendar carried saved instants into the next start, though the host's counter had run on.

## Fix

The host names its counter's clock, and the name changes at any reboot or suspend. Under the same name, instants carry over by the counter. They are trusted no further than after a pause of every daemon: for undertakings and opinions, but not as a member's bounds. The first case is synchronized after 11 s.

An independent tester of these fixes (a model) rebooted three hosts of seven at the same time, which left the four short of a quorum. Such devices tell their neighbours what their disks give, and three of them are believed, as calendars are.

Earlier releases saved no such name, and their instants are against a system clock that anybody may have set. So an upgrade of a mine with no feeds and no rated calendars needs a new era once. Trusting that clock was rejected, as it is what turned time back in T15.

## Test

`Timekeeper.TimeOutlastsARestartOfEveryDeviceOnlyIfEnoughCountersRanOn`
