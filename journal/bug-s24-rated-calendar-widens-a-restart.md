# S24: A rated calendar widens a plain restart

Found by an independent tester of the fixes to timekeeping (a model).

## How it showed

With `battery`, restarting every daemon gave ±1 s for 40 minutes. With no rating it gives 20 ms.

## Cause

The calendar is preferred to a counter that ran on.

## Fix

Open, and no cure was built. The counter could be used where the calendar bears it out. But members' bounds and the ceiling of a new era rest on the calendar alone, so both readings would have to be kept.

## Test

`Timekeeper.DISABLED_ACalendarsTickDoesNotWidenARestartThatTheCounterRanThrough`
