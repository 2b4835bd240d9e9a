# O6: GO on news that is older than it says

Found by an independent tester of the operator's tools (a model).

## How it showed

GO came 77 s after a death, on news that was printed as 55 s old.

## Cause

A report was aged from its arrival, though the wave, a paused gateway and the cable can each hold it.

## Fix

A report says when it was made: by mesh time if it and the gateway share one, and otherwise by the span since it heard the advert, which can only be too early. The cable adds the age of the reading that it echoes. Silence still counts from arrival.

## Options

Ageing from the round's start needs no byte, but a wave can arrive 35 s after that, so a deep mine would be NO GO for half of the time.

## Cost

One byte in some reports. A device 40 hops away can be NO GO for a few seconds before its next report.

## Test

`Gateway.NewsIsAgedFromWhenItWasMade`, `Gateway.NewsDoesNotGrowYoungerOnTheCable`, `MineViewTest.AReportThatWasLongOnItsWayGivesNoGo`
