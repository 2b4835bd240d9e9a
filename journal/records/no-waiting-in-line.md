# No record waits in line for nothing

Traces found eleven waits that were no lack of capacity, and curing them took a dense level to 37 witnessed stamps a second.

## The problem

Late stamps had been put down to capacity. A trace of every hop, in small working mines and in the rockburst's district, showed much that was not:

| seen | cause | change |
| --- | --- | --- |
| a vehicle's stamps waited 171 s on free air | one batch out at a time, and a lost answer was awaited for 176 s | the window counts bytes, and each answer speaks for earlier batches |
| in a small mine with one gateway, about half of all hops were far copies and exploring, from the first seconds | nothing knew that the time needed the air | they wait until there is a time, and the air has been calm for half a minute |
| journals took 4 MB of hops a minute through the aftershocks, as much as uploads | once let through, they never stopped | they halt whenever the air has nothing to spare |
| after the heal, 28,000 hops of holders' questions in two minutes | gateways missed every device that had been sealed in | a battery ignores that for 100 s after its own outage |
| 2,000 hops a minute of far copies from 600 s on | witnesses took over from vehicles that had only driven away | they first ask the archives |
| a dense level gave 40% of its records' bytes to far copies | any receipt ended the sign of crowding, and a full queue's failure passed for a fall | only a far answer ends it; a failure says whether the relay was only busy |
| ways were 1.2 times the shortest in calm, and 1.5 to 1.7 after a start | adverts are not answered, so each relay knows few of its parents | uploads follow the survey, but where adverts lead back: 1.1, and 1.25 |
| one link carried 300 bytes a second for minutes, beside idle ones | the furthest relay was always chosen | a relay's slowness counts against it |
| batches of 1,600 bytes where 4,000 were allowed | they were measured with evidence that was then left out | the first entry counts for little |
| no device heard a gateway for 45 s | it told its first round three times within a second, before it had peers | eight times, until one answers |
| 27,000 hops of questions a minute along 70 hops | each gateway that was new to a device began a review | not if it has a known edition |

## What they gained

Simulated, one seed each, all tuned on. The radio changed beside these, and a cold start is chaotic, so only large differences count. The changes were not run one by one.

| | before | the first six rows, with a better radio | with the survey and slow relays |
| --- | --- | --- | --- |
| `dense-level.toml`, 420 s: witnessed a second | | 29.9 | 37.1 |
| late stamps in three small mines, with their accidents | | 72, 46, 195 | 51, 11, 114 |
| the same with the survey alone | | | 85, 57, 111 |
| the rockburst, witnessed by the end | 96% of the district | 99.9% of its east half | |

The survey alone gained nothing, as it put more on the one poor link.

## Alarms

On a calm way an alarm takes about 0.12 s a hop: 3.2 s at p99 through the district's rockburst, and 7 to 17 s over 70 hops.
They shared the uploads' rests, so one took 12 s beside a dead gateway, and one over 30 s old could wait a minute more. They now go again after 2 s, to each gateway in turn.

A gateway that lost its cable ranked last, so relays kept its advert to themselves, and devices believed the one before for two minutes. Bad news is now always passed on.
Alarms over 70 hops still took up to 85 s (it was 112) if they were made in the first 55 s after the loss, as the far gateway's advert moves at a beacon a hop.
Having dark gateways pass alarms on would cure that in a line, but not in a mine whose levels each know only their own gateways. It was not built. [A call for a gateway](a-lifeline-for-alarms.md) was.

A liar that made up origins used up the ration of every relay after it. No ration by neighbour can stop that: the liar sends just under it, and honest alarms tip it over at the next relay.
Sharing by branches of the path needs a reserve for each depth. So an alarm carries its origin's signature, at 70 bytes, which a relay checks only once the ration is spent.

## Tried, and left out

After a power cut each device asks every neighbour what it holds. With no such questions at all, five small mines had a time about 10 s sooner, and a third fewer late stamps.
Answering in the lists of neighbours spared only a third of them, and the times were 55, 73, 49, 93 and 97 s against 69, 95, 49, 65 and over 160. That is too little for a new rule on which promise 3 rests. The patch is in experiments/carrying.
Not asking again within 2 s, nor because a neighbour that holds nothing has restarted, spared a quarter with no new rule.

One rule for sealing was not built. In the calm district, gathering is 0.24 s at p99, and the receipts' journey 0.56 s of the 0.64.

## What is left

While a mine of sleepers seeks its time, one hop of records takes 10 to 30 s, and no way of sending mends that. A relay with 10 kB waiting gets no more air than a leaf with one entry.
