# S43: Survivors that were cut off cannot bring the time back

Found by an independent tester of the core (a model).

## How it showed

Four hosts of seven rebooted while the network was out for 70 s. The three that had kept running could not give them the time. Had they restarted too, they could have.

## Cause

A device that nobody has seen for a minute drops its bounds. It told its saved ones instead only after a restart, or with a rated calendar.

## Fix

It tells them for as long as its calendar, rated or not, bears the counter out, widened by that calendar's tick. Three such neighbours are believed. A host with no chip has one clock, and goes by it as it does between starts.

## Cost

With chips that keep whole seconds, the mine comes back 2 s wide, as after a blackout.

## Test

`Restart.ThreeThatKeptRunningThroughAnOutageBringTheTimeBackToFourThatRebooted`, `DurableState.ACounterThatNobodySeesCarriesTheRecallOnlyWhileItKeepsToTheCalendar`
