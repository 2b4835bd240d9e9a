# R102: A device that two gateways refuse is slow to a third

Found by an independent tester of the records' fixes (a model). It came with the quota of R100, and is open.

## How it showed

Three gateways had a cable, and the two nearest had no more room for one device. Half of its 40,000 stamps were in no archive when the case ended, though the third had room.

## Cause

A device knows the ways to only two gateways. Each passes its batch on to the third, but the device counts a batch that the gateway itself lacks as refused, and waits ever longer before the next.

## What would mend it

A batch should count as taken if any archive's statement has it. Before the quota such a device filled both disks, and then no device's records went through those gateways.

## Test

`Upload.DISABLED_ADeviceThatItsTwoNearestGatewaysRefuseIsPromptAtAThird`
