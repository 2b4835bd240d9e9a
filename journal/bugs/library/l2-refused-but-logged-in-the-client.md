# L2: the client called logged events refused

Found by an independent tester of the clients (a model). Up to 744 of 24,000 keyed events were `Refused`, and in the log.

## Cause

A refusal for load, made before the key was looked up, replaced the doubt of the first try.

## Fix

The daemon's front desk and the library leave a keyed event in doubt unless its key was looked up. The stamp issuer has the same rule.

## Test

`ClientTest.ARefusalThatLookedUpNoKeyLeavesAKeyedEventInDoubt`.

## Cost

A busy device answers keyed events with `InDoubt`.
