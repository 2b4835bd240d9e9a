# T57: The page breaks an assurance as members fail

Found by an independent tester of the core (a model), who also traced its cause.

## How it showed

Two members were paused 6 s apart. `wait` assured 386 µs, and the page gave 542 where the daemon itself said 262.

## Cause

A page must hold the device's bounds at each stage of their ageing. It drew every stage to the end of its span. There the youngest stage's baselines were over 58 s old, so no member was trimmed, and a dead one counted.

## Fix

The band is that of the oldest stage, moved out to hold each younger one only for as long as that lasts.

## Test

`Timekeeper.AnOutlookKeepsEveryForecastWhileTwoMembersFailInTurn`
