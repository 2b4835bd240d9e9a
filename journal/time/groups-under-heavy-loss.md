# Groups under heavy loss

## The problem

A branch of 220 devices, 40 hops deep, that lost a quarter of its frames changed its datum with nothing failed. One seed had no time for 240 s, and then 10 to 30 ms (S162).
Each turn, founding, line and vote was traced. The guess was that sound members were taken to ail. Some were, but that came last. There were three causes before it.

| cause | how it showed | cure |
| --- | --- | --- |
| Lines took up to a minute to cross, and are void after 48 s | A third of the mine were orphans of a live datum, while every device's ration of extra beacons was full | Hand lines on while news is over eight rounds late, and repeat at once what a reader is seen to lack |
| The sweep that should carry them took a minute to lay | News was 25 to 35 s old | [Lay it behind the invitations](turning-the-sweep.md#in-the-wake-of-the-invitations) |
| A group on the calendars got a quorum first | It pushed the feeds' group back, took pledges, and lost to the next one. Thirteen voters then refused that time | No quorum protects a first guess until it asks, and it does not ask while it hears of feeds |

Prompt lines alone did not do it: the oldest were 65 s old on one seed, and 38 s with the new sweep too. Lines still reach 45 to 60 s in such a start, as an extra beacon takes about 0.7 s for two devices.
So an orphan whose news has been late also waits its full turn before it founds.

Three new seeds then held a lease from 300 to 420 s, with a p99 of 338, 361 and 375 µs. That misses the 330 that is wanted. Five seeds that settled before had 305 to 395.

## What did not narrow it

News stalls for a round wherever no device hears two sources, so it takes 8 s to go 40 hops. The rulers' p99 is 250 to 300 µs, and late lines add about 50.

| idea | p99, µs | without it |
| --- | --- | --- |
| Members state their lines 1.1 s apart, not 2, and so earlier | 331, 371 | 316, 353 |
| Speak after all four sources, not three | 307, on one seed; 147 to 152 at 5% loss | 340; 138 to 144 |
| The same, only where loss is measured to be heavy ([patch](../../experiments/recovery/wait-for-the-fourth-source.patch)) | 347, 344, 361 | 338, 361, 375 |

## Votes

Finding a carrier costs more frames than a vote does, so votes now travel in convoy: the furthest set out first, and up to eight share a message. In calm, that branch went from 2.22 to 2.27 time frames a second to 2.06 to 2.16. The limit is 2.
Under loss a convoy makes the lease late, so none forms after a late round.

Resting six voters was not built, as a fall that seals a quarter of the mine would then cost a round. Relaying votes unchecked was not either: a forged one must not displace the real one.
One late round still has every vote handed to two carriers for ten minutes. At 25% loss that took time frames from 3.4 a second to 10.

## A start with no feed

Holding every founding back until the feeds' group can come saves crowded mines a second crossing. With dead feeds, a hold of 15 s gave a district 107 to over 122 s on six seeds, and 20 s gave 101 to 110 on three others.
So only those wait that have heard of a feed, or are in a crowd. The six seeds then took 86 to 112 s, with one more change: a first group's heir keeps its quorum. Counting hops to landmarks takes until 67 to 80 s.
With 60 landmarks in place of 160, counts seemed settled when they were half done, and the datum moved twice.
