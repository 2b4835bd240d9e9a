# Never backward, with any disk

A device never leads mesh time by more than a cap, and waits that long at each start, which works with an empty disk.

## Problem

`time` must not run backward across a restart, with an old or empty disk, a calendar a day out, a full disk, or after a blackout that empties every neighbour's memory.

## Options

Weighed on paper; the last was built.

| option | why not |
| --- | --- |
| Lease a floor ahead on disk | A full disk would stop the clock, and 4,000 devices would sync 400 times a second. An old disk has an old floor |
| Save the time against the calendar | A calendar stepped forward a day locks the device out for a day, and one stepped back defeats the floor |
| Neighbours remember each device's last time | It must survive a blackout, so it needs their disks and calendars. A device that was off for a year would wait 8 hours, as nobody knows when it stopped |
| **Cap the lead over mesh time** | A restart always waits 2 s |

Mesh time itself never runs backward, and every device has a proven bound on it. If no device ever leads it by more than a known cap, then waiting that long after a start is enough.
The cap is one small number that almost never changes, so neighbours can hold it without remembering anybody.

## Costs

- In holdover the *possible* lead grows with the interval, so the cap must rise. A device that restarts six hours into a split waits about 40 s.
- A device alone cannot raise its cap. Where no other rule stops it sooner, it answers `unsynchronized` after about an hour, when its interval is ±2 s.

## A broken crystal

At first the clock ran on through the device's own fault, and slewed back afterwards. A 10 ms step and 200 ppm for 150 s left it wide for 100 s, and a step of a second for 40 minutes. Steering it by the
rough arrival times of beacons helped only with the rate. The fault is now treated as a restart: the times given on a broken counter were never justified, so they set no floor.
