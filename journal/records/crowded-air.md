# Carrying records on crowded air

Lateness must add no traffic. With leaner entries, that took a gateway's tunnel from 14 witnessed stamps a second to 25.

## The problem

Nine of twelve small working mines had stamps that took over a minute to get clear. We blamed lost batches, which waited 43 s. A trace of every hop showed that to be the least of it:

- A stamp that was late set off far copies, searches and repeats, which kept the rest late. In one decline, far copies of archived entries took 3.2 MB of hops against 2.5 MB of uploads, and nine in ten ended too short to count.
- A message costs a sleeper about as much as 700 bytes, so answers and questions are not cheap.
- Equal shares starve a busy device: two senders had five sixths of a tunnel's late stamps.
- While a mine seeks its first time, a hop takes 5 to 20 s.

Figures are simulated, on one seed each, and those seeds were tuned on. Near capacity a run either keeps up or collapses: one build lost 0 stamps where its close variant lost 701.
So only large differences mean anything. The radio and the size of entries were changing too, so compare only within a row.
*Late* counts stamps past their minute within the stated capacity. *Lost* counts old stamps that a fall takes from 30 sleepers on one channel.

## What was tried

| change | without | with | kept |
| --- | --- | --- | --- |
| up to four questions after a late answer, at four stamps a second | lost 177 | lost 587 | no |
| two, and only on calm air | lost 587 | lost 62 | yes |
| relays spare the oldest senders their marks | lost 12; grid late 265 | lost 62; 559 | no |
| relays serve older entries first | lost 36; grid late 374 | lost 12; 265, but a dead end was slower | yes |
| the same two holders while they are as good, so that their receipts share a signature | 59% clear in a minute; 22.0 a second in the tunnel | 100%; 24.0 | yes |
| the relay with the fewest bytes unanswered, even sideways | at six a second, lost 0; tunnel 77% witnessed | lost 558; 90% | no |
| the same, never sideways | two veins late 310, 461; a grid 96% clear | 211, 399; 54% | no |
| no far copy across a flowing upload, no bulk while crowded, and 80 s of patience, together | tunnel 79% witnessed; late 127, 93 | 94%; 63, 48 | yes |
| uploads join those that pass, with longer gathering | 3,101 and 4,688 messages | 2,299 and 3,262; median 4 s later | yes |
| a question is marked by the queue that it overtakes | vein 33% clear | 80% | yes |
| a relay repeats its advert for a neighbour whose count is too high | level 77% clear; tunnel 21.1 a second | 93%; 24.6. But on one overloaded channel, 8 to 14 sound devices showed as dead | not by sleepers on one channel |
| full batches keep three out while answers take under 20 s | tunnel 87% witnessed | 95% | yes |
| batches of 4,000 bytes for 2,500 | | no clear change | no |
| records yield less while there is no time | late 63, 48 | 118, 101 | no |
| far copies each 20 s for 5, on mains at 100 stamps a second | wait 80 ms at p99 | 73; with none at all, 54 | no |

The rule that came of it: **lateness must add no traffic.** One sign, `is_crowded`, holds back whatever only hurries a batch. Its first version saw only marked answers.
Devices behind a jam got no answer at all, took the air for calm, and sent far copies into it.

A heal is flooded for ten hops, and a new or restarted neighbour is told the present adverts. Before, a relay that restarted stopped all uploads through it until the next round.

The trace also showed health reports circling at full speed between two relays that each took the other for level with itself. A report now passes sideways twice at most.

## Not built

Custody from hop to hop: a relay now keeps a batch while its neighbours are only busy, which has most of that effect with no writes.
Entries without their receipts: those are now a much smaller part of a full batch. Only an alarm goes ahead of them.

## Alarms

A relay cannot tell who made an alarm without checking its signature, for which it may lack the evidence. So it rations by the claimed origin and by the neighbour. Excess drops to the class of health, where a liar could always send.

## Results

These include shorter entries, chained receipts and a radio that counts its rivals. The row for one channel is from before its sleepers stopped repeating adverts. A build without those lost 326 at six. All seeds are fresh, but for the small mines and the load of six.

| | before | after |
| --- | --- | --- |
| `gateway-tunnel.toml`, witnessed a second: the worst of three seeds; one at twice the load | 14.4; 14.3 | 24.6; 32.3 |
| one channel, old stamps lost: at four a second; at six | 4 to 96; not run | 0, 0, 0 (and 3 on one of five older seeds); 14 |
| the district: witnessed; current at p99, before the last small changes | 99.5%; 2.9 mA | 100%; 2.01 mA |
| the same for 500 s, witnessed: at 25% loss; on four channels | 56%; 83% | 99.4%; 92.9% |
| `dense-level.toml`, witnessed | 17% | 37% |
| twelve small mines: how many have late stamps | 9 | 9 |

So the promise is still broken. In the mines that were traced, most late stamps are from the first 100 s, and the rest from junctions on four channels or the minute after a cut.
Two of 60 drawn faults on mains also have one, so `sim`, `run` and `sweep` still only count them. The dense level offers about all that its air carries, and a backlog there does not drain.
