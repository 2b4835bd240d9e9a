# O73: A cable takes too few gateways

Found by a reviewer of the documents (a model).

## How it showed

`gateway.peers` refused over 32 addresses, and the reference mine has 37 gateways.

## Cause

It shared the limit of a radio's neighbours.

## Fix

It takes 64.

## Test

`ConfigTest.TakesTheGatewaysOfALargeMineOnOneCable`

## Cost

None.
