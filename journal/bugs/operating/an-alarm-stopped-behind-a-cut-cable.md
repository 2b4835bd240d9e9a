# An alarm stopped at two gateways behind one cut

Found by the model that made alarms go to two gateways.

## How it showed

The portal's cable was cut, and three deep gateways kept each other. An alarm beside them was delivered at once, and the portal did not show it.

## Cause

Two gateways were taken for two ways out. Devices also know only their nearest two, so none had a way to the portal.

## Fix

A gateway that is in touch with no more than half of them names its side in its advert. Each device keeps and passes on the best way to another side, and owes its alarms there too. With over two gateways an alarm stays urgent for a minute, which covers the time in which a cut is not yet known.

Having gateways relay alarms was weighed. They lack the same ways, so it would have needed this and more. No gateway is configured as the portal, so the rule is the same both ways.

## Test

`fleet/alarm_stops_at_two_gateways_with_no_cable.py`.

## Cost

While the cable is cut, each device passes on a third advert a round. Two cuts at once can still leave the portal out. Relays of 0.5 do not pass the third on.
