# C4: A pile of empty packets takes a neighbour's processor

Found by a reviewer of the code (a model).

## How it showed

50 KB of empty packets made three daemons deaf for seconds at a time.

## Cause

The forwarder limited only bytes, so 10,000 packets waited, and each call took the square of that.

## Fix

A message holds at most 256 packets. One peer, or all strangers together, may keep that many waiting in a class, and half of its bytes. Each way is offered to the radio once in a call.

## Test

`Relay.OneSendersPileIsSmallAndLeavesRoomForOthers`
