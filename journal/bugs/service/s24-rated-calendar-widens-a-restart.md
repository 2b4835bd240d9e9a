# S24: A rated calendar widens a plain restart

Found by an independent tester of the fixes to timekeeping (a model).

## How it showed

With `battery`, restarting every daemon gave ±1 s for 40 minutes. With no rating it gives 20 ms.

## Cause

The calendar is preferred to a counter that ran on.

## Fix

A counter that ran on is preferred, as in a mine with no rating. It was thought that both readings would have to be kept, for members' bounds and for the ceiling. But neighbours pass such bounds on, and [no calendar lowers a ceiling](../../time/saving-every-half-minute.md).

## Test

`Timekeeper.ACalendarsTickDoesNotWidenARestartThatTheCounterRanThrough`
