# Spreading roster updates

Trickle announcements carry an update 40 hops in 15 s, for about one message in ten minutes when idle.

## Problem

Updates are rare, and every frame costs battery. But a device that was off, or cut off, must catch up with no operator.

## Choice

Trickle announcements of the version number, and one update sent for each announcement of a lower one. Measured by
`experiments/roster/costs.cpp`: 161 devices in a row, four neighbours each way (40 hops), independent loss, no collisions or delay,
one seed.

| | 5% loss | 30% loss |
| --- | --- | --- |
| idle, messages a second for each device | 0.0013 | 0.0017 |
| one update, end to end | 15 s | 15 s |
| 1,000 enrolments (84 updates), end to end | 32 s | 49 s |
| across a healed cut, by idle announcements alone | 132 s | 114 s |

Updates follow each other down the tunnel, so stop-and-wait was quick enough and no window was built.

The last row was the surprise. If voters' keys were rotated during a split, the far side cannot check the main side's certificate,
and two minutes is far longer than a merge should take. Shortening the idle interval would cost frames for ever. Instead the
timekeeper reports statements that a newer roster might explain, and the device then asks at once, backing off if the doubt goes on.

Signed announcements were rejected: the devices that most need an update are those whose keys their neighbours do not know, or no
longer accept. So anybody can forge one, and a budget caps what that costs.
