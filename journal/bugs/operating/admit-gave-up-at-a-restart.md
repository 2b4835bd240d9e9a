# `roster admit` gave up when its gateway restarted

Found by an independent tester of the public tools (a model).

## How it showed

A wait of an hour ended within seconds.

## Cause

No daemon was taken for no gateway.

## Fix

Once it has found a gateway, it waits for that until its timeout.

## Test

`public/admit_ends_when_the_gateway_restarts.py`.

## Cost

None.
