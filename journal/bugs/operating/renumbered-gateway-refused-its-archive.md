# A renumbered gateway refused its own archive

Found by an independent tester of the fleet (a model).

## How it showed

After a merge swapped two gateways' numbers, each took its archive for the other's.

## Cause

The archive named its gateway by number.

## Fix

It names the key too. A claim of 0.5 is accepted from the gateway that had that number on a merged branch.

## Test

`KeptArchiveTest.AGatewayThatIsRenumberedKnowsItsArchiveByItsKey`, and `fleet/merge_stops_two_gateways.py`.

## Cost

None.
