# Groups under heavy loss

Prompt lines and votes in convoy keep a lease at 25% loss, at 338 to 375 µs against a goal of 330.

**Status:** Partly replaced: [budgets](../air/budgets-for-late-traffic.md) limit the doubling of votes.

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
One late round has every vote handed to two carriers for ten minutes. At 25% loss that took time frames from 3.4 a second to 10.

Mostly no round had been lost. A quorum took 15 to 23 s to come in, and word of it 8 s to go out again, so the far end missed the renewal by a second or two. The first guess was that those devices had no new lines at all.

| on that branch, for 360 s | devices that double, on three seeds | time frames a second | p99, µs |
| --- | --- | --- | --- |
| a renewal is due half-way through the next round | 29, 29, 11% | 4.1, 4.1, 3.7 | 360, 353, 328 |
| and only where that round's lines have come | 7, 40, 26% | 3.7, 4.5, 4.4 | 328, 337, 338 |
| **later by as long as news takes to come (kept)** | none | 3.7, 3.7, 3.8 | 332, 337, 403 |

So doubling is not what makes it wide. The oldest hundredth of the news is 9 to 17 s old, which at 10 ppm of shock and the rate's doubt is most of the rulers' 250 to 300 µs. Only more beacons would cut that, and they are already over their budget.

## A start with no feed

Holding every founding back until the feeds' group can come saves crowded mines a second crossing. With dead feeds, a hold of 15 s gave a district 107 to over 122 s on six seeds, and 20 s gave 101 to 110 on three others.
So only those wait that have heard of a feed, or are in a crowd. The six seeds then took 86 to 112 s, with one more change: a first group's heir keeps its quorum. Counting hops to landmarks takes until 67 to 80 s.
With 60 landmarks in place of 160, counts seemed settled when they were half done, and the datum moved twice.

A new seed then had a margin of 9 ms at 125 s. Its first datum was 62 hops from the far end, and the best place 56. Counts settle at both at once, so the members asked for pledges a second before their heir was founded.
A datum that is over 48 hops from the far end now moves only to gain a sixth. That seed takes 90 s, and has 136 µs.

What is left is the count. Each of 143 landmarks is passed on by every device, twenty to a signed frame, and a frame every 0.4 s. The first lease cannot come sooner, as a move under it is dear.

| five seeds of the district | an heir is founded, or the first datum asks, s | 99% tight, s |
| --- | --- | --- |
| **a frame in every 100 frames' time (kept)** | 75, 82, 84, 78, 89 | 100, 90, 117, 103, 100 |
| one in every 60 | 64, 67, 59, 64, 49 | 86, 77, over 118, 95, over 118 |

The two that fail moved on counts that had paused half-way, and had to move again. So 110 s is within reach, but needs a better sign that a count is complete than that it has stopped changing. None was built.
