# Rivals are counted, not guessed

Beacons state what each device has waiting, and senders rest by that count. Ten of twelve new small mines then served.

This replaces [the back-off by estimated rivals](sharing-the-air.md).

## The problem

Four of twelve small working mines had no lasting time, at under six stamps a second. The back-off guessed its rivals from failed calls, with fifteen constants.

A probe in the simulated radio noted the fate of each frame at the device that it was for, and what spoilt it. Figures are simulated, and of one seed unless a range is given.
Cold starts differ widely from seed to seed, so differences under a fifth mean nothing. The log and the groups changed meanwhile, so compare only within a row.

| name | is |
| --- | --- |
| 1001, 1005, 1010, 1011 | the four small mines that missed, cut to 220 s: grids on 4 and 6 channels, a level on 8, and a decline on 4 with 18% loss |
| tunnel | `gateway-tunnel.toml`, cut to 180 s or so |
| one channel | the same on one channel, at two stamps a second |
| room | sixty sleepers that all hear each other on one channel, at five stamps a second |

## Where the air went

| a call in 1010 | share |
| --- | --- |
| was heard | 30% |
| found its receiver elsewhere: at a beacon, calling, or waiting for another's train | 43% |
| met a frame that began with it, mostly for the same cell | 12% |
| met other frames | 10% |
| was lost or faded | 5% |

So a failure says little of how full the air is. Messages meanwhile spoilt 15% of the beacons that were listened for. Lost beacons bred greetings and news, half of which went stale on the way.
In 1011 that loop fed itself with no stamps at all: 47 copies of news a second, of which 60% expired.

## Rooflines

| shape | what binds | limit (modelled) | reached |
| --- | --- | --- | --- |
| tunnel, 16 channels | a relay's one radio. Channels are a tenth full | 15 kB/s into the gateway | about 5 |
| grid of 60, 4 channels | the air. A schedule with no reuse has two channels for 65% of the time, and they leak into each other | about 18 kB/s over all hops | 10 of records, and 3 of all else |
| room | one channel, of which beacons take 45% | about 100 answered frames a second | about 80 awake; 45 asleep |

A short frame spoils as much as a piece of a train does, since any overlap loses the piece. A message takes about four calls and three answers. So the number of messages matters as much as their bytes.
By the second row a schedule without reuse could gain at most half as much again, and it needs a common time just when there is none. It was not built.

## What a turn should say

Two spare bits of the turn's first byte hold a demand. Three meanings were built.

| a device makes a demand | 1001 | one channel | why |
| --- | --- | --- | --- |
| never (the estimate) | no time | time for half, 12 s wait | |
| while anything waits | tight, 21 s wait | tight, 2.6 s | A sweep makes everything wait, so it overcounts |
| for the share of a round that it spent sending or resting | no time, until the fill was halved | lost its time on 3 seeds of 3 | It holds the air at one fill, but lost news needs quieter air |
| **while something has waited a quarter of a round** | tight, 7 s | tight on 2 of 3, 2.4 to 6.4 s | Delay is the sign that matters, and free air has no rests |

Records in 1001 moved 4.9, 6.3 and 4.9 kB/s at fills of 0.22, 0.4 and 0.7, and in 1010 11.2, 12.6 and 11.3. The peak is flat, and stamps wait twice as long past it, so crossings take the low side.
A tunnel on one channel needs the high side: at 0.18 it carried 5.5 kB/s, and at 0.45, 8.8.

## Each other change, by itself

| change | without | with |
| --- | --- | --- |
| messages keep off the beacons' channels on eight: 1010 | 272 µs; 1.3 witnessed a second | 57 µs; 2.5 |
| but borrow them between sweeps on four to six: records in 1001; in 1007 | 5.1; 19 kB/s | 4 to 10; 21 to 24 |
| four channels of eight for beacons, not three: thin tunnels with a device that has no time | 9 of 30 | none |
| under strain, invitations take the encores, with a spare: idle 1011 synchronized, three seeds | 26, 98, 0% | 24, 100, 98% |
| votes gather on up to eight channels: 1001, 1005 and 1010 tight after | 104, 146, 114 s | 74, 109, 77 |
| stamps may run ahead of their rests: p99 wait on two channels | 2.3 to 4.1 s | 1.9 to 2.8 |
| a strained, packed room stays awake: median wait among fifty at a stamp a second | 2.6 to 4.7 s, at 2 mA | 0.6 to 0.9 s, at 4.2 mA |
| a relay with stamps in hand still stays for a train: tunnel, witnessed a second | 21, 23 | 25, 27 |
| more fill where channels outnumber pairs: the same | 21, 23 | 25, 26 |
| a train is waited out: records at 25% loss | 19, 22 kB/s | 21, 24 |
| no way is made for a flood of notices: a vote's hop in a cold start at 25% loss | 1.7 to 3.7 s | 1.3 to 1.7 |
| a busy battery device gathers for 9 hops' time, not 14 (10 was kept): its p99 wait; its current | 837 ms; 2.7 mA | 623; 3.3 |
| on links that are up to 3 ms late at random, failures hardly widen the window: a vote's hop; least synchronized of ten seeds | 0.8 to 1.8 s; 89% | 0.7 to 1.0 s; 99% |
| on a fast radio stamps retry sooner, and own records wait for them: p99 wait at 100 a second on mains | 102 ms | 72 |

## What failed

| idea | result |
| --- | --- |
| news and votes rest apart, but share a queue | votes waited 10 s behind resting greetings. News now goes as the votes behind it would |
| rests between the pieces of a short message | nine in ten of a room's asides expired half sent |
| records get the air that the urgent seem unable to use | the time came later, and late stamps rose from 283 to 427 |
| fourteen slots clear of each neighbour's beacon on one channel, not six | 95% of beacons heard for 90, but stamps waited twice as long |
| an awake room keeps clear of all its beacons' slots | no tighter, and half the records |
| one channel for beacons, where the other has faded on a link | 4% more beacons heard, and no better time on five seeds |
| shorter or longer waits after an answer; steeper or flatter windows; more alertness | within a tenth |
| the short piece first | no measurable gain on 16 channels. It was kept, as a failed call then spoils less |
| on mains: short pieces for records; no patience at all | 65 to 85 ms for 72; 329 ms. With no records at all the wait is 51 |

## Two faults that strain brought out

- Under strain a device introduces itself in its turn, and gives no turn to a vehicle. Strain had been rare, and now vehicles on one busy channel went unmet: 93 to 99% of answers were synchronized, on six seeds.
  Introducing vehicles out of turn gave 98.5 to 100%. Also needing more than a few rivals gave 99.6 to 100%.
- Each round of health woke an idle room, whose median device then drew 3.2 mA. A room now wakes only after half a minute of strain, and draws 0.8.

## Results

Together with the leaner records and the new beacons. All but the idle rooms and mines 2000 to 2011 are from before those two cures.

| mine | seeds | result |
| --- | --- | --- |
| `gateway-tunnel.toml`; at twice the load | 9701 to 9703 | 24.1 to 25.1 witnessed a second; 22.7 to 28.8 |
| the district on four channels | 9602 | 164 µs; 98.5% witnessed |
| the district with 25% loss | 9603 | 261 µs; 76% witnessed |
| the room | 9701 to 9703 | 76 to 79 µs, with up to three stamps unissued |
| the idle room | 1 to 20 | all tight within 177 s |
| small working mines, in calm | 1000 to 1011, which were tuned on; 2000 to 2011 | 11 and 10 of 12 served. The misses are 1011, 2002 and 2009: crossings on four or six channels |

## What is left

- Mine 1011 offers more stamps than two channels carry at 18% loss, and still loses its time.
- `dense-level.toml` keeps its time and issues every stamp, but on an earlier build only 13% were witnessed. Its group interval was 81 µs, and its mine-wide one 260.
- Once a mine is behind, far copies take over half of the records' air, which keeps it behind.
- In a vein with four neighbours and four channels, the air delivers what loss and fades leave. Its groups hand over too often to get a lease.
- Small mines send 2.3 to 3.8 time frames a second. In an idle tunnel of 41, votes and their answers take 0.7.
