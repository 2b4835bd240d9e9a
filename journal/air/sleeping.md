# How the radio sleeps

Short, frequent listening windows took the median device from 5.15 mA to 1.07.

**Status:** Partly replaced: [each device's own cells](one-owner-of-the-air.md) took the place of shared windows.

## Problem

At commit `e60ecac` the median device of `field.toml` drew 5.15 mA, of which 4.56 was a receiver that never slept: five months on a D cell.
Waking for eight neighbours' beacons takes about 0.3 mA. The hard part is everything else: records and votes come at any time, and
strangers keep no time at all.

## Two ways to hear other frames

Seed 1 of `field-tunnel.toml` at commit `3687eb7`. The patch is in [experiments/radio](../../experiments/radio).

| all devices listen | current, median | of that, listening | stamp wait, p99 | holdover |
| --- | --- | --- | --- | --- |
| for 0.8 ms every 48 ms (chosen) | 1.07 mA | 0.63 | 0.87 s | none |
| for 30 ms twice a round | 1.76 mA | 1.29 | 4.5 s | 16% |

A long period is easier to hit, but a vote then makes two hops or so in each, and misses its round. On the 53-hop comb that variant lost its
lease for good. The short windows had 11% of holdover there, from a move of the datum that is no longer made on such a radio.

Short windows cost 0.09 mA. Their weakness is that every sender aims at the same instants, so hidden senders collide, and a device sends the frame again if its
transmit timestamp shows that it waited past the window. Under load on the comb, only 17 to 19 of 31 votes arrived within their round.
Starting votes before records in a window, and repeating late ones promptly, made that 23 to 28.

## Finding strangers

A beacon states its sender's slot, so one that is overheard gives away its windows too. A newcomer listens throughout, and calls the sleepers in their
own window, at no cost to them. Only two sleeping groups need a scan. One round in 120 costs 0.04 mA, and with eight devices beside a cut, one of them
scans about every 9 s. Those that have lost neighbours scan five times as often.

## What went wrong

- **Sleeping too soon.** At first a device slept as soon as it had a depth. Young groups keep different times, so sleepers lost each other, and
  `field-tunnel.toml` took 317 s to be tight. Staying awake until 24 rounds have been calm was part of bringing that to 89.
- **Waiting 5 ms for a beacon.** In a tight sweep one late beacon delays the next few. Waiting 10 ms, but only until the beacon has come, took 2 to 20 µs off
  the comb at the same current.
- **Records in the sweep.** Keeping them 3 slots from a neighbour's beacon was not enough, as the answers to a record come from a hop further on. On mains they
  were not held back at all, and 25 stamps a second doubled the width of a 523-device branch. They now keep 6 slots clear, which adds up to 130 ms to a stamp.
- **Landmark maps** took 0.2 to 0.4 frames a second through the same windows, and up to 0.2 mA to check. They are no longer made where the datum will not move.
- **Vehicles gather on the ramps,** about three in reach of each device. Their echoes displaced the ones that the whole mine depends on, and their beacons filled
  the windows that votes need. No small mine showed it. A vehicle now chooses four neighbours, and speaks every other round. With 100 vehicles on the comb's 259
  devices the mine still does not settle; with 40 it gives 201 µs.
