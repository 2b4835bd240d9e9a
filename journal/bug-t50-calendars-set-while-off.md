# T50: Calendars that are set while the daemons are stopped turn time back

Found by reading, in the fix of [T1](bug-t1-calendar-drifts-from-its-chip.md), by its author (a model).

## How it showed

`hwclock --systohc` at shutdown sets every chip. In a room of six whose calendars were set back 28 s or 100 s, the first time after the blackout was earlier than the last before it.

An upgrade had a relative. If the host's clock had run ahead, a reboot after the old daemon's stop looked like none, and its instants were believed.

## Cause

Mesh time came through the blackout by the calendars alone, and nothing held it against the last time given. A new era's ceiling was lowered by the same calendars.

## Fix

A device [waits for its disk's ceiling](saving-every-half-minute.md). With no reboot, the counter carries the time and the chip plays no part.

A tester of this fix (a model) restarted a daemon while it waited. Its counter had run on, so it did not wait again, and went back. The disk says that the wait is still owed.

An earlier release's instants do not count if its store or folder was last written in the future. That is so whenever the reboot took back more than the time that the daemon was stopped.

## What is left

The time line is still shifted by the error, so a gap across the blackout is measured wrongly. Chips that were all set alike cannot be told from a shorter blackout. Allowing for the difference between each host's clock and its chip
would cover `hwclock`, but a host that is 60 s from its chip would then widen the mine for two days after every power cut.

A device that starts only when the shifted mine has an exact lease again sees what it would after any reboot of its own. It waits if mesh time is behind its recall, and can otherwise go back by the 30 s that a recall hides. Always waiting would cost every reboot up to 48 s.

## Test

`Restart.CalendarsThatAreAllSetBackInABlackoutTurnNoTimeBack`, `Restart.ADaemonThatStartsAgainWhileItWaitsForItsCeilingGoesOnWaiting`, `CalendarTest.WhatAnEarlierReleaseSavedDoesNotCountIfItStoppedInTheFuture`; open: `Restart.DISABLED_CalendarsThatAreAllSetInABlackoutShiftNoInterval`
