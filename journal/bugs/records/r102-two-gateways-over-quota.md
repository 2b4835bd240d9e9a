# R102: A device that two gateways refuse is slow to a third

Found by an independent tester of the records' fixes (a model). It came with the quota of R100.

## How it showed

Three gateways had a cable, and the two nearest had no more room for one device. Half of its 40,000 stamps were in no archive when the case ended, though the third had room.

## Cause

A device knows the ways to only two gateways. Each passes its batch on to the third, but the device counts a batch that the gateway itself lacks as refused, and waits ever longer before the next.

## Fix

A first copy counts as taken if any archive's statement has it. A second copy does not: the partner that has it may be where the first is, and it would be sent for ever.

## Test

`Upload.ADeviceThatItsTwoNearestGatewaysRefuseIsPromptAtAThird`

## Cost

None.
