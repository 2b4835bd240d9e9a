# C33: A gateway that is switched off is still used

Found by an independent tester of the operator's tools (a model).

## How it showed

Stamps took 131 s to reach the other gateway, three hops away. Nothing was lost.

## Cause

By reading: routes check the role only when a round begins, so the old route lives for 128 s.

## Fix

Open: no fix has been tried. Routes should be dropped when the roster changes.

## Test

`tests/bugs/radio/gateway_that_is_switched_off.py`
