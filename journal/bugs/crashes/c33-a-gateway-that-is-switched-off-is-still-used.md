# C33: A gateway that is switched off is still used

Found by an independent tester of the operator's tools (a model).

## How it showed

Stamps took 131 s to reach the other gateway, three hops away. Nothing was lost.

## Cause

By reading: routes check the role only when a round begins, so the old route lives for 128 s.

## Fix

A new roster drops the routes to devices that it no longer calls gateways.

## Test

`tests/bugs/radio/gateway_that_is_switched_off.py`
