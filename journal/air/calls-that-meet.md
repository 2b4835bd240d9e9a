# Calls that meet, and rests that were forgiven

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
