# S18: Rotating many keys cuts a device off

Found by an independent tester under stress (a model).

## How it showed

After 1,500 rotations a device changed its key while its neighbours were 400 versions behind, and had no time for 33 minutes.

## Cause

The key changed after a fixed 300 s, while updates past the first 1,024 went at one in 5 s.

## Fix

Each new version is passed on and announced once at no charge. The wait begins anew whenever a neighbour that is behind makes progress, so a forger cannot put it off for ever.

## The same elsewhere

The roster's timers ran on the counter, so a step back stalled updates. A failed read at a start was taken for no newer roster. `Membership.AStepBackOfTheCounterHoldsUpNoUpdate` and `AFailedReadIsTriedAgainBeforeTheRosterCountsAsLoaded` show those.

## Test

`Membership.ALongRunOfUpdatesSpreadsSoonAndTheNewKeyWaitsForIt`
