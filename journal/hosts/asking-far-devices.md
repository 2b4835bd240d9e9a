# Asking far devices

A question carries its own tree and answers carry MACs, so one gateway hears afresh from 400 sleepers within 10 s.

## Problem

A GO rested on each device's last report, up to 55 s old. On 24 real daemons it was still given 23 s after a controller was killed. Nor could a far device's neighbours be fetched.
Nothing in the mesh could go from a gateway to a chosen device: routes lead only inward, and adverts go to everybody.

## The way out

| option | against it |
| --- | --- |
| flood the question, as adverts are | not built. A message for all takes about a round a hop among sleepers, so 10 s would reach 10 hops. One question would wake a whole district |
| each relay remembers who brought whose report | not built. It takes memory in every relay, and relays cannot check reports, so a liar could draw any device's questions to itself |
| a packet with a whole path for each device | not built. A zone of 100 would send its trunk and its signature 100 times |
| **one tree for each gateway, carried in the question** | chosen. Reports gain one field, the first relay, as two neighbours named in turn do not always join up, and vehicles name none |

The ways, the retries and the checking are in the client, and not in the daemon. So a device's core only relays, and the timekeeping thread checks no signatures. An answer's age is on one clock, from before its nonce was made to the verdict.
No gateway is trusted, not even the asker's own. The first design had signed answers for that, of about 105 bytes. [MACs](#macs-for-signatures) replaced them.

## Measurements

All are simulated, of one seed, by `Questions.DISABLED_HowLongAZoneTakes`, on the sleeping radio. The tunnel has 161 devices. Times are to the last answer, in seconds.

| mine | one device | 30 in a row | nearly all |
| --- | --- | --- | --- |
| the rockburst's district in calm: 800 devices, 13 gateways, 50 stamps a second | | 1.5 to 2.5 | 7.5 to 8.7 |
| the tunnel on 16 channels, with one gateway at an end and 5 stamps a second | 0.4 to 3.8 | 2.3 to 5.5 | 7.9, 8.1, 9.1 and 19.7 |
| the tunnel on one channel at 10% loss, with a gateway at each end and 2 a second | 0.7 to 3.0 | 4.5 to 6.7 | 8.1, 8.9, 9.4, and **one NO GO** |

So the last column is the limit of signed answers. As processes, 49 sleepers with two gateways got their GO in 1.9 s.

A round trip costs about 0.11 s a hop, so 10 s reach about 80 hops. Dating an answer by its own mesh time would double that, but would make freshness rest on the clock that is in question.

In the class of health, no call of all 160 on 16 channels ended with every answer fresh, against three of four in the class of stamps. Single devices took as long in both. Both runs had the fault of the harness that is told below.

## MACs for signatures

One gateway's air carries about 1.7 kB of answers a second, so signed ones limited a GO to about 150 sleepers.

| option | against it |
| --- | --- |
| a MAC under the key that device and gateway share, as in health | that gateway could answer for the dead |
| relays count the good answers | so could any relay |
| **a MAC under a key that the client makes for the call** | chosen. A question grows by 32 bytes, and a device spends 20 ms on a key agreement, not 8 on a signature |

A device passes the question on before it does that work. Relays leave out of each answer the bytes that it shares with the one before, and need not understand them. These three changes were not measured apart. One seed each:

| sleepers behind one gateway | signed | MACs |
| --- | --- | --- |
| 160 in a tunnel, on 16 channels | 7.9 to 19.7 s, on an earlier build | 6.1 to 8.6 |
| 200 in a tunnel, five calls | not run | 9.0 to 9.6 in three, 18 in one, and one NO GO |
| 300 in five tunnels | not run | 6.3 and 6.7 |
| 400 in five tunnels | not run | 8.2 to 8.6 |
| 80 each way on one channel at 10% loss, eight calls | two NO GO, and two of 20 to 30 s | all GO, two of them after 21 s |
| 100 or 140 of 240 around six close junctions, on one channel, with 2 stamps a second | all NO GO | the same |

A tunnel gains little. We take its limit to be the question, which names each device in three bytes and is stored whole at each hop. Any design has some limit, as every answer must pass the last relay within 10 s.

## Vehicles

A vehicle has moved since its report, so the tree covers the hops around its last relay. The first design called from just enough devices to cover that ground. It missed a vehicle in 13 of 24 calls, probably because a vehicle keeps links with only some of those in its reach.
Calling from all of them missed none in 20, and is simpler.

**A wrong guess.** Calls of a whole district then failed, with about 100 of 790 lacking. Each vehicle was a stop under each of its callers, so questions could reach 7 kB, and that was blamed. Vehicles became one list, and questions left the radio's allowance that votes share.
The district still failed. The cause was the harness: it charged the client's 790 signature checks to the simulated gateway's small processor, which then sent nothing for 16 s. Both changes were kept, but their gain was not measured.

## Ways that fail

The client knows only that an answer did not come. The test has three liars that swallow questions and name false neighbours, and one dead device in the zone.

| blame | result |
| --- | --- |
| the same for each relay on the way, however steeply it grows | at least 5 of 100 zones lacked a living device |
| one sum, shared among the relays, so that a false short cut takes it all | little better. Most failures were of another kind: |
| that, and the gateway's own link where there is no relay | 2 of 100. The rest are a NO GO, which is safe, and the next call draws other ways |

Asking the relays too would find the very hop that fails. It was not built, as each retry would cost a path's worth of answers.

## What real daemons showed

- Forty callers at once overran a table of 32, and most were told that sound devices had not answered. The table now has a place for every client that a daemon admits, and a gateway says that it is busy rather than drop an open question.
- A gateway that restarted within 10 s had never been out of touch, so nobody told it the mine again, and it knew no ways for 36 s. The others now repeat their news, and its own, whenever its boot changes.

## Silent devices

Asking after a silent device means asking the unknown holders of its copies, which only a flood reaches. So that stays in the adverts.
A device was named in the first round that began 95 s after its last report, so up to 135 s after a fall. It is now named once it has missed two whole rounds, which is within 120 s, unless a live gateway elsewhere may yet hear it.
Gateways also began their lists at the same number, and so all named the same 200 of those whose place they did not know. Each now begins at its own, and 40 name all of 2,000 scattered numbers in one round. That helps little beyond the count, as the nearest, whose copies can be reached, always went first.

With two levels of the district destroyed at once, all 240 fixed devices and 26 vehicles were named 85 s later. One more vehicle was at 125 s, and may have driven in afterwards. One sound device was named too.
