# Sharing the air by estimated rivals

A back-off by estimated rivals beat fixed turns, but left one channel worse than before.

**Status:** Replaced by [counted rivals](counted-rivals.md).

## The problem

Version 0.4 had a table of windows by channels, rests by crowd, three rations for packed rooms and a rule against insisting. None made a sender's share fall as its rivals grew.
On a small dense level (`experiments/air/dense.toml`) it witnessed 0.6 stamps a second of 9, waited 21 s at p99, and lost its time.

All figures are simulated, on seeds that were tuned on, and one seed unless stated. Runs that lose their time differ widely, so small differences mean nothing.
The tunnels are `gateway-tunnel.toml`, cut to 240 s or so: on 16 channels at 24 stamps a second, on four at 8, on one at 2, and as a vein with four neighbours, four channels and 18% loss at 3. The log was changing too, so compare only within a table.

## A schedule, or a back-off

Witnessed a second; wait at p99.

| | 16 channels | four | vein | one |
| --- | --- | --- | --- | --- |
| lots, in a window that follows the rivals | 9.6; 1.8 s | 3.1; 5.7 s | 2.3; 2.3 s | 1.3; 4.6 s |
| a fixed turn for each neighbour, by its slot | 8.6; 3.1 s | 3.0; 5.2 s | 0.8; 3.3 s | 0.3; no time |
| turns by slot, in the adaptive window | 8.6; 1.7 s | 3.1; 5.2 s | 1.4; 3.8 s | 0.9; stamps unissued |

The schedule sent a fifth fewer frames on 16 channels, but a stamp's hop took 284 ms for 178. It parts only callers, while most calls fail because the receiver is busy or a burst is on the air.
It was not run on the dense level or in a room, and a schedule of whole bursts was not built. The back-off was kept.

With no estimate at all, 16 channels did as well, but on four the time frames rose from 2.8 a second to 6.3 and the wait from 4 s to 23.

## What the estimate needed

- **Low classes make way when high ones fail.** On one channel, over five seeds, that took the median wait at p99 from 18 s to 3.8.
- **A limit that grows with the crowd.** We hoped for one limit. With a high one, relays in a row took their own collisions for a crowd, and archived 65% in time where a low one gave 100%.
  With a low one, the dense level waited 23 s, and with a high one 3.3. So bulk's deference and its limit both grow with those heard.
- **Signs other than failure.** Forty awake devices sense each other, so few calls fail. Far copies filled the air, beacons queued, and nobody ever slept: 5.1 mA, and stamps unissued minutes after a burst.
  Slowing votes cured the stamps but put off the first time to 330 s. Longer time-outs did nothing. Counting the beacons' wait as rivals gave 2.8 mA and 1.3 s at p99, on three seeds; 0.4 had 2.0 mA and 9 s on one.
  But a lone busy device among sleepers then archived nothing, as beacons in a room always wait a little. So the rule holds only while nobody sleeps, which gives 4.4 mA and 2.5 s in the minutes after a burst.
- **A deaf receiver is no crowd.** One dead neighbour gave the low classes rests of seconds, so only its first failures count.
- **Bulk waits for a group time, not for the lease.** Waiting for the lease, with a high limit, made a fall at a dead end take over 300 old stamps.

The dense level then had 6.8 witnessed a second, 3.4 s and 66 us, on two fresh seeds, before the rules for rooms and dead ends went in.

## What failed

| idea | result |
| --- | --- |
| cells only on the two channels of four that have no beacons | half the records, and no better time |
| a device listens after each failure on one channel | better on five seeds, worse on the next five |
| shorter quiet for an overheard train; no trains on one channel | no change |
| health takes the relays as well as the call, once an advert names a live neighbour as silent (S130) | 38 of 53 stayed silenced, and an honest room had 15 unheard |

## In the network

The log sees one allowance. Marks by length of queue never came on one channel, where round trips took 15 to 50 s with no queue, so a slow hop marks too.
Senders near a gateway get their answers soonest and crowded out a dead end, so a packet gets a head start for each hop that it has come. These two were not measured singly.

## Still open

- **One channel with far interference is worse than in 0.4.** On the working radio with one channel, the wait at p99 is 7 to 11 s for 2.8, and half of ten seeds lack a time at moments after 100 s. A vote takes 2 s over a hop there. Holding bulk back does not help.
- **Waits on mains.** On 41 devices at 50 stamps a second the wait at p99 was 323 ms, and is about 180. With the low classes stopped it is 85. So most of it is far copies, whose frames of 8 ms collide with hidden senders.
  `one-tunnel.toml` at 100 stamps a second waits 160 ms in the simulator, on a fresh seed. It has not been measured again as processes.
