# Freight on a crowded road

In a jam each entry makes one short journey and all else waits. That took `busy-road.toml` from 1,300 late stamps to at most 27. A road with five vehicles for each device still cannot carry their stamps clear in time.

## The problem

In the rockburst, vehicles gather on the trunk roads, and only 63% of their stamps were clear in a minute. Figures here are simulated, of seed 1 unless they say otherwise. A *trunk* is two roads of 750 and 1,200 m with 65 battery devices and a quiet ramp behind them. Each device stamps once in 16 s. Its vehicles gather in the middle: 140 make about four for each device there, 190 five and 230 six or seven. A *dead* trunk has no gateway at the portal, so the nearest is 15 hops off.

## The roofline

A vehicle's entry takes about 250 bytes to a holder, and 450 onward. Messages are counted over all their hops, on a dead trunk with 230 vehicles. These make 12.5 entries a second.

| for one entry | least | before | now, in a jam |
| --- | --- | --- | --- |
| to its holders, and receipts | 4 messages | 5.8, of 3.6 asks | 4.1, of 2.3 asks |
| the other receipt to the lead | 0 | 2 | 0 or 2 |
| the vehicle asks a holder what it has | 0 | 2 | under 0.2 |
| to be clear, and the answer | 5 hops and 5 | 15 and 15, if it was sent at all | 5.2 and 5.2 |
| questions about it, each of 30 hops | 0 | 0.3, and then more as it aged | 0.2, from the edge of the jam |
| calls for a message: a vehicle's; a relay's | 1.3 | 9; 5, and 14 to 23 in the middle | 5; 6, and 9 to 17 in the middle, among 190 |

So each device in the middle must send about 700 bytes of records a second. That is 3% of its radio's time. It sent 160.

## Where stamps waited

A probe noted each message, and what each call found at its receiver.

- **They were sent, and stood in queues**, for 5 to 11 s a hop, and 25 to 40 in the middle. A relay's message took 7 to 16 s there: half in rests, and most of the rest between calls.
- A call in the middle was heard 22% of the time. Its receiver was sending 18%, with another 11%, and at a beacon or off its cell 19%. It collided 17%, and missed its channel or moment 10%.
- A contact moved two or three pieces. Three in ten ended at a beacon, and four in ten in silence.
- Answers, questions and reports took three times as many calls as the records themselves.
- On crowded air with a gateway in use, no far copy was made at all. So every entry had to cross the whole jam.
- One holder in four lacked the vehicle's lines, and was sent its entry twice.
- Some entries [had no lead](../bugs/records/a-vehicles-entry-had-no-lead.md).

## What was kept

Each row adds to those above, and is one run. Those with several changes were not measured singly.

| change | `busy-road`: late | dead trunk of 190: vehicles clear |
| --- | --- | --- |
| none | 1,303 | |
| [a relay's share](a-relays-share.md), and ten other small changes | 977 | 38% |
| in a jam a far copy goes first, the other holder and the vehicle wait, and answers gather | 670 | |
| a relay rests an eighth as long, and calls more often | 537 | |
| but uploads go first within a fall of the gateway | 196 | |
| no rest, fewer questions about slow batches, and no receipt passed on | 149 | |
| a lead for every entry, failed calls cast less doubt, and new stamps pass backlogs | 3, and 102 on seed 2 | 46% |
| vehicles speak in one round of three, and send their lines | 4, in 420 s | 67% |
| a window of a batch and a half, in which entries that can be in time go first | | 74% |
| a blast's stamps gather, the backlog drains, and receipts are passed on where that is quick | 6, in 360 s | 70% |

These were measured by themselves:

| change | without | with |
| --- | --- | --- |
| vehicles send their lines: asks a second, for 23 receipts | 39 | 28 |
| no rest and one cell in six: a relay's bytes a second, in the middle | 160 | 290 |
| failed calls cast less doubt: the same; its messages that are delivered | 290; 79% | 330; 99% |
| entries 4 s apart: a blast's stamps that are not issued, of 950 | 169 | 41 |
| and a second of gathering: its entries; not issued | 417; 41 | 223; 20 |
| several logs' backlog at once: `busy-road`'s stamps that are archived at the end | 78% | 87%, and 94% once receipts are passed on |

## What failed

[The patch](../../experiments/air/README.md#freight-on-a-crowded-road) has most of these.

| idea | result |
| --- | --- |
| the holders are asked in turn, and the lead gets the first receipt with the entry | The median wait went from 1.5 s to 3.5, and 96% were issued, for 98. |
| a relay calls in every cell | The calls that were heard fell from 22% to 10%, and its bytes from 290 to 160. |
| no channel counts as faded in traffic | 245 bytes for 330. That rule is wrong about half of the cells there, but it thins everybody's calls. |
| far copies turn round after a slow one, with no uploads at all | 18% clear, for 33. |
| records gather for 2 s at each relay | 260 bytes for 330. |
| answers gather for 3 s and call less; vehicles call less; trains of four; a receiver waits out its stay | Within the noise. |
| a vehicle waits 7 s for a busy holder before it asks another | 98.5% issued in an accident, for 99.3. That run also differed in its relays' calls. |

One call for both holders was not built. A fixed device in traffic listens for no vehicle's message to all, and a receipt needs the issuer in reach.

## Wrong guesses

- **That most late stamps were never sent.** Most were, and queued. Those that were not waited for a window that queues had filled.
- **That fixed devices had cells to spare which callers did not know of.** A busy device already says that it is alert.
- **That more calls would move more.** The middle is past the peak of random access: each call deafens its caller for 4 ms, and can spoil a piece.
- **That a jam should last while anything is marked.** Its own backlog then kept it up for good.

## What it costs

- A vehicle's stamp in traffic waits a second longer: a median of 1.4 to 2.4 s.
- On a road that stays jammed, archives lag. In `busy-road`, nine stamps in ten are archived within about a minute. But a quarter lack their second witness until the jam ends, or for ten minutes.
- A lead that lies in a jam leaves its entries exposed for those ten minutes, where it was 150 s. The vehicle and the other holder report them, and a vehicle that drives on is itself a fall away in two.

## Results on new seeds

None was tuned on. They include the same day's changes to vehicles' turns and to the record path. *Before* is 0.7 with this release's other fixes. Shares are the vehicles', in percent.

| mine | seeds | issued: before; now | clear in 60 s: before; now | late stamps: before; now |
| --- | --- | --- | --- | --- |
| `busy-road.toml` | 11 to 13; before, 1 | 99.9; 100 | 52; 98.5 to 99.9 | 1,303; 27, 2 and 3 |
| trunk of 140 | 11 | 100 | 100 | none |
| the same at 20% loss | 11 | 67; 99.9 | 9; **39** | 804; **403** |
| trunk of 80 on four channels | 11 | 83; 100 | 65; 100 | 70; none |
| dead trunk of 190 | 11 | 100 | **88** | **116** |
| trunk of 290 | 11 | 100 | **44** | **831** |
| trunk of 230, with a blast that kills two members | 11 | **95** | **35** | **1,963** |
| trunk of 230 | 11; before, 1 | 81; 100 | 16; **56** | 1,209; **385** |
| the last, with a liar in each neighbourhood, which still loses its lease | 11 | **91** | **19** | **758** |

A single figure is today's. On seed 1, a dead trunk of 190 with a blast that kills two members of the datum issues 99.3%, but only **25%** are clear in time.

## What stands in the way

A relay in the middle of a dead trunk of 190 now sends 460 to 580 bytes a second, and 200 to 400 while a successor to the datum is sought, as records then stand back. A kilobyte takes it 13 calls and 17 pieces, where 10 would do. One call in three is heard, and no single cause has over a quarter of the failures. So no change to the calls will double it. What is left is to give relays appointments, or to shorten the journey: counting from the other holder would save a hop in five, if that holder's copy were proved.
