# An alarm just after a restart stopped at one gateway

Found by an independent tester of the control room (a model).

## How it showed

With no cable between two gateways, the portal showed the alarm 133 s after it was called delivered.

## Cause

An alarm ceased to be urgent once every gateway that was heard just then had it.

## Fix

If the roster has two gateways, it stays urgent until two have it, for ten minutes. For 12 s after a start, one gateway does not make it delivered.

## Test

`tests/bugs/records/alarm_after_a_restart_stops_at_one_gateway.py`.

## Cost

With the second gateway dead, delivery is confirmed up to 12 s later just after a start.
