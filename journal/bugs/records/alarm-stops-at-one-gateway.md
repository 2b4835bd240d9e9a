# An alarm stopped at a gateway with no cable

Found by an independent tester of the fleet (a model).

## How it showed

It was delivered in 0.03 s, and reached the portal up to 295 s later.

## Cause

One archive's word ended the urgency.

## Fix

An alarm goes to each of the two nearest gateways that lacks it, and is delivered on one word only if the other is out of reach or lets a turn pass. No gateway knows whether it reaches the control room, so two that are both cut off from it still count.

## Test

`tests/bugs/fleet/alarm_stops_at_a_gateway_with_no_cable.py` and `tests/bugs/suspects/delivered_alarm_is_urgent_no_more.py`.

## Cost

A second journey where no cable joins the gateways, and about 2 s more until delivery just after one is lost.
