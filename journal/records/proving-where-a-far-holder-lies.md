# Proving where a far holder lies

A far copy counts only by the survey, or by two walks that prove a plain tunnel.

**Status:** Replaced by [one map of the tunnels](one-map-of-the-tunnels.md), but for the doubt of a survey.

## The problem

A way that relays find is 20 devices long, but round a loop its end can lie 3 devices from its start. Only a survey showed the difference. So with none, even a straight tunnel of 28 daemons never
called a stamp clear, and an independent reader of the tests (a model) found that the case which showed it had been given a survey. A survey that lacked a new cross-cut had the opposite fault: it was believed.

## Options

| option | why not, or what it gave |
| --- | --- |
| A second copy in the other direction | In a ring of 28, copies at 0, 20 and 8 lie within 17 devices. |
| Each device gathers the lists of all within 20, as a survey of its own | It would cover junctions too, but every list would cross ten hops at each change. Not built. |
| A distance from the nearest dead end, in the lists | It proves nothing in a long drive between junctions, and counts up for ever round a ring. Not built. |
| A bit in the far copy's packet, which relays clear at a junction | Version 0.5 would pass it on, any relay could set it, and a plain ring has no junction. |
| **Two walks**, with each relay's MAC | Built. 24 bytes each way, twice for each holder in nine minutes, and nothing in a surveyed mine. |

For a stale survey, the devices at a link that it lacks put a *doubt* in their signed lists, which falls by one for each device that it passes. A flooded notice would have been anybody's to send.
Within that doubt the survey proves nothing, and walks may still.

## Wrong guesses

- A device that had lost any neighbour would not vouch for a dead end, lest that be a fall. Then the holders of a dead issuer near the end could prove nothing. It now counts the sides that it had before the loss.
- Lists were taken to be current. With 20% loss, 3 of 14 unsurveyed mines of `Falls` had a device with an old list, which saw three sides for good. One that cannot vouch now asks for all lists again.
- A route followed only surveyed links, even where the survey was in doubt, so the walk never reached a new device.

## What is left

A liar can say that the tunnel ends with it, which matters only in an unsurveyed ring. It can also spread doubt, so that up to 50 devices among junctions report exposure. Mines with junctions and no survey are reported as exposed.

`Storm` in `src/device/log/storm_test.cpp` holds `copies`, `clear` and the report against the disks, in 60 mines: tunnels, rings and forks, with no survey, a stale one, a late one and a true one.

`tests/bugs/records/plain_tunnel_gets_clear_with_no_survey.py` is the straight tunnel, with its survey taken away again.
