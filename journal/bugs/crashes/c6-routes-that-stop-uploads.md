# C6: One device hides a sound gateway

Found by a reviewer of the code (a model).

## How it showed

By repeating an advert from a start with a wrong date, by forging failures of two bytes, or, as a gateway, by beginning a round each second.

## Cause

The highest round won, however old. Any packet with the right serial ended a request. Rounds were not rationed.

## Fix

A gateway that hears its own old advert goes on from that round. An answer or a failure counts only from a neighbour that was given the request. A gateway gets four rounds at once, and then one in 20 s.

A sender's name is only a claim, so a liar that takes that neighbour's name can still fail a request, as it could by jamming.

## Test

`Gateway.OutbidsAnAdvertOfItsOwnFromAStartWithAWrongDate`, `Relay.OnlyTheNeighbourThatWasAskedCanFailARequest`, `Relay.AGatewayCannotBeginRoundsWithoutEnd`
