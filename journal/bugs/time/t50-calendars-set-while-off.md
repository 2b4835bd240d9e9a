# T50: Calendars that are set while the daemons are stopped turn time back

Found by reading, in the fix of [T1](t1-calendar-drifts-from-its-chip.md), by its author (a model).

## How it showed

`hwclock --systohc` at shutdown sets every chip. In a room of six whose calendars were set back 28 s or 100 s, the first time after the blackout was earlier than the last before it.

An upgrade had a relative. If the host's clock had run ahead, a reboot after the old daemon's stop looked like none, and its instants were believed.

## Cause

Mesh time came through the blackout by the calendars alone, and nothing held it against the last time given. A new era's ceiling was lowered by the same calendars.

## Fix

A device [waits for its disk's ceiling](../../time/saving-every-half-minute.md). With no reboot, the counter carries the time and the chip plays no part.

A tester of this fix (a model) restarted a daemon while it waited. Its counter had run on, so it did not wait again, and went back. The disk says that the wait is still owed.

An earlier release's instants do not count if its store or folder was last written in the future. That is so whenever the reboot took back more than the time that the daemon was stopped.

A device that started only when the shifted mine had an exact lease again saw what it would after any reboot of its own, and went back by up to the 30 s that a recall hides. So did one whose counter had run on.
Always waiting would cost every reboot up to 48 s. So the recall names its group, and the ceiling stands unless the time is seen to have run on: in that group or its heir, or by the device's own counter.
That replaced two special cases. A device that reboots while the datum changes twice waits up to 48 s from its stop. One that reboots during a single hand-over does not wait for an exact lease, as it used to.

## What is left

The time line is still shifted by the error, so a gap across the blackout is measured wrongly. That is outside the assumptions, which allow one wrong calendar in a neighbourhood, and nothing can know it.
Take a blackout of 100 s in which every chip is set 60 s forward, and one of 160 s. Every disk, chip and frame is the same afterwards, so an answer that is tight in the second is wrong in the first.
Chips that all stand still are the same, with the other sign. To say "unknown" is to let no chip time a blackout, which is the default. `--calendar battery` is the operator's word that they may, and a gap that rests on it is marked.

| idea | why not |
| --- | --- |
| Allow for the difference between each host's clock and its chip | It covers only `hwclock --systohc`, and a host that is 60 s from its chip would widen the mine for two days after every power cut |
| Name the calendar by the date in `/etc/adjtime` | Other tools set the chip without it, and a host that sets it at every shutdown, even by nothing, would always lose the time |

## Test

`Restart.CalendarsThatAreAllSetBackInABlackoutTurnNoTimeBack`, `Restart.ADaemonThatStartsAgainWhileItWaitsForItsCeilingGoesOnWaiting`, `Restart.ADeviceThatStartsLateInAShiftedMineTurnsNoTimeBack`,
`Restart.ADeviceThatRebootsInItsOwnGroupDoesNotWaitForItsCeiling`, `CalendarTest.WhatAnEarlierReleaseSavedDoesNotCountIfItStoppedInTheFuture`; open: `Restart.DISABLED_CalendarsThatAllStandStillInABlackoutShiftNoInterval` (T2102)
