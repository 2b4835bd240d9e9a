# Calls that meet, and rests that were forgiven

Wide cells at gateways and longer rests on few channels took a dense level from 23 witnessed stamps a second to 35.

## The problem

Crowds on four to six channels issued under half of their stamps, and often had no time. `dense-level.toml` witnessed 50 to 73% of its stamps in two minutes, where 90% is wanted.

A probe counted frames by class, and traced each call. Figures are simulated. One cold start says little, so most changes were tried as a *factorial*: each is on in half of 16 to 48 runs, and its gain is the difference of the halves. Differences under about 8 points of tight answers, or 5 of unissued stamps, are noise.

| name | is |
| --- | --- |
| 1011, 2002, 1015 | small working mines on four or six channels, with 18% loss |
| 1018 | a small level on four channels, with 4.5% loss, at 3 to 8 stamps a second |
| hub | small level 2006, on 16 channels, with one gateway in its middle and 16 stamps a second |
| dense | `dense-level.toml`, from 120 to 180 s of seed 1 |

## A gateway in a crowd

The guess was that a gateway must name its next sender. The trace showed something simpler. It answered 12% of calls, and very often two or three had begun in the same microseconds of one cell, too close to sense each other. A gateway has mains, so listening longer costs it nothing.

| change | hub: witnessed a second, of about 13 | dense, of 35 |
| --- | --- | --- |
| none | | 23.0 |
| **a gateway's cell lasts 3.5 ms, and a repeated call starts anywhere in it** | +3.3 | 28.6, with leaner trains and a newer log |
| **and records that it is taking cost their sender no rest** | +1.2 | 34.9 |
| votes and greetings wait for a train to end | -2.3 | |
| three times the air for all records | -0.3 | |
| a window of up to 24 cells, not 8 | -0.2 | |
| its answers gather for 0.3 s | none, on two seeds | |

Wide cells seemed to cost 5 or 6 points of issued stamps on four to six channels, in two factorials, so they are not used there. Among 93 vehicles, on one seed, they witnessed 3.9 a second for 5.1. That was not followed up.

## A crowd on few channels

With no stamps, 1018 had its time in 67 s, and its two message channels were 4% full. With three a second it had none after 230 s. One call in seven then succeeded, and a fifth of the messages' air was payload. Three things kept it there:

1. **Probes and answers for records had the share of health reports.** Slow records breed probes, so that class made as many calls as stamps did.
2. **Rests were forgiven beyond 5.5 s.** So each device sent a train every few seconds, whatever its share.
3. **Late votes are sent by two carriers.** That took them from 4 or 5 messages a second to 11 or 12, which made them later.

| change | tight, points | unissued, points |
| --- | --- | --- |
| **a quarter of the air for that class**, and then a sixteenth. Reports keep their share | +18, +12 | -8, -7 |
| **a quarter for records, while stamps wait** | +18 | -4 |
| a sixteenth, with rests still forgiven | -6 | -2 |
| two thirds, once all else was in | -17 | +18 |
| **all fill 0.6 as much**, in three factorials | +12, +4, +10 | -4, +3, -2 |
| **rests of up to 22 s**: for records; for stamps | +14; +10 | -1; -1 |
| **under strain, two carriers take a round of votes each in turn** | +14 | -4 |
| **receipts do not wait for their holder's rest**, in two | -4, +1 | -2, -5 |
| **no gap after a train's short first piece** | +6 | -1 |
| **resting records do not go first in a stamp's burst** | +2 | -3 |

A receiver forgets half a message after 11 s. Keeping it for the longer rests joined two messages, as serials come round, so the sender goes on in time instead.

These gained nothing, or lost:

| idea | result |
| --- | --- |
| a receiver waits twice as long for a repeat | 10 points more unissued |
| more cells under strain; a narrower window | more calls, and up to 2 more time frames a second |
| closing the lent channels sooner; later | 7 more unissued; 12 less tight |
| more or less air for stamps while the time is sought | up to 22 less tight; nothing |
| choosing holders by their answers; waiting longer for them; gathering for 8 s | nothing |
| votes and greetings demand the air later | nothing |

In all, beside the build before, 1018 at 8 a second left 52 stamps of 984 unissued for 143, on three seeds, and 1015 left 30 for 69, on one. Mine 1011 now mostly has a time. **But it and 2002 still issue only half of their stamps.**
Records pay for it: in the same runs of 1018, 1.1 were witnessed a second for 1.5, and at 3 a second about 250 stamps were over a minute exposed, for 180.

## One channel

Sweep seeds 9215 and 4100462 have interference from far beyond their range. The same yields apply there once a quarter of the turns are lost. On their own seeds both now have a time, after 246 and 260 s. Just before the last change, three of eight seeds still ended a run of 400 s with none. The second issues a fifth of its stamps.

Rooms with queued timestamps were left as they were. Sixty sleepers were 10 to 24% tight through a burst, in each of five variants. On that seed their clocks were already 2 to 4 ms apart before the burst, so the burst is not the first cause.

## A vehicle that nobody met

After a blackout, one vehicle knew one neighbour for 50 s. With no group it cannot know when the sweep passes, and fixed devices listen to each other first. It left a slot only if neighbours that it had met stopped answering. Now it also moves after twelve turns with fewer than two. Its longest wait for a stamp fell from over 20 s to 9.6. In 120 restarts of vehicles in a tunnel, one took over 17 s to get a time, for five.

## A stamp that seemed lost

At 25% loss, one stamp of 812 was reported as not issued. It was asked for 0.4 s before the end, and the simulator runs on for only 2 s. Run longer, it is issued after 2.7 s. The new yields seemed to cure it, but only by chance: on a later build another last stamp took 4.9 s. The case now runs on, and judges the same stamps on four seeds.

## Results on new seeds

All are of c538c090.

| row | result | required |
| --- | --- | --- |
| working mines 52000 to 52072, ended before the accident; 27 more were not run | **58 of 73 served**: 1 of 8 on four channels, 6 of 9 on six, 51 of 56 on more. 60 were tight, and 63 issued every stamp | 95% |
| promises in those 73 | **27 broke promise 4** (`not_clear`), and **4 promise 7** (`no_time`). No interval was wrong | none |
| time frames a second, in the 58 | **1.84 to 2.78**, median 2.16; 7 kept to two | 2 |
| `dense-level.toml`, seeds 52101 to 52103 | 88, 93, 88 µs; **54**, 93, 96% witnessed | 120; 90% |
| `gateway-tunnel.toml`, the same seeds; at twice the load | 25.2, **18.9**, 25.1 a second; 31.3, 26.5, 33.9 | 24 |
| that tunnel as a thin vein, the same seeds | a time for **29, 0, 97%** | 99% |
| sixty sleepers, 200 to 300 s after a burst, the same seeds | all have a time, but **19 to 30% are tight**, and 9 to 17% of stamps are not issued | keep it under any load |

## What limits each row

No miss is shown to be a limit of the radio.

- **Mines on few channels** are ten of the 15 misses. In 2002 a stamp's call left 67% of the time, found its receiver listening 65%, was intact 73%, and its answer came 64%. So a message takes nine calls. Its 159 bytes are 5 ms, but it takes 18 ms of air before answers, and a stamp needs four. In full-size mines 3014 and 3018, votes alone took about as much air as stamps, at 4 s a hop. One frame for both holders, or appointments in place of calls, would be the next things to try.
- **The other five** lose 10 to 19% of frames. Three issue every stamp, but are 216 to 391 µs wide.
- **Late stamps.** In 12 of the 27, all were clear in time from 240 s on, so the late ones are from the cold start. The rest are mostly behind with their uploads too.
- **A gateway's radio** could take about 13 kB/s, or twice what the level needs. On its bad seed, 112 devices were behind, which was not traced. On the tunnel's bad seed only three were: the busiest had 572 of the 733 late stamps. That points to its window, and not to the gateway. The build before took 20.4 a second there.
- **The thin vein** is limited by fades. With none, five seeds of five keep their time, at 240 to 471 µs. With a tenth faded, three of six do, and one of six did before. A bad seed has no time with no stamps either. Whether each had two sound paths was not checked.
- **Sixty sleepers** fill half of their channel with beacons. Why they stay wide at one stamp a second was not traced.
- **Time frames.** Turns take about 1.7 a second, which leaves 0.3. In the dense level votes took 0.15, greetings 0.12 and news 0.11, and their answers most of another 0.2.
- **Vehicle crowds** were not cured. Among 93, three times the air for the fixed relays' records witnessed 0.8 more a second, of 6.7, and cost 3 points of tight answers.
