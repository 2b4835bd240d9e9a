# One gateway hid every newcomer

Found by an independent tester of the guards (a model).

## How it showed

`roster pending` showed a real unit in 2 of 60 looks.

## Cause

The list was shared out by the device said to have heard a request, and any gateway could name any device.

## Fix

It is shared out first by the gateway that tells of it.

## Test

`tests/bugs/guards/one_gateway_hides_every_newcomer.py`.

## Cost

None.
