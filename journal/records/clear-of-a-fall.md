# Getting stamps clear of a fall

What is owed is worked out from what holders last said, by one table of rules, and a dead end then lost no old stamps.

**Status:** Partly replaced: a far holder's place must now [be proven](proving-where-a-far-holder-lies.md).

## Problem

A fall of six devices at a dead end took stamps that were minutes old, and health showed nothing. Version 0.4 decided each far copy and upload by
cases: slow mode, near a gateway, at a dead end, lopsided. Two of them together skipped the far copy for ever. Reading and a property test found more:

- Five hops are only 10 devices where each hears two each way.
- In a grid, a way went round a pillar and ended as few as 3 devices from its start.
- Two short copies counted as done, and so did one gateway's word.
- Slow uploads, and all of a battery's far copies, left the receipts behind.

## Design

`debts.cpp` is a pure table of rules over what each holder has last said. One mover pays the debts within the forwarder's allowance, with one `Progress`
for the archives and one for far holders. The stored set `far` now means only "clear". Whether an entry has gone as far as the mine allows is worked out again at each look,
so a way that opens makes it owed with no bookkeeping. Exposure is the same function's by-product, so the report cannot disagree with the sending.

## How far is far

A model walked ways over 8 drawn mines of each kind, until its count reached 20. These are the least true distances, with two and four neighbours each way.

| count for a hop | line | headings | many headings | grid |
| --- | --- | --- | --- | --- |
| neighbours that the next does not hear, at most 4 | 20, 20 | 16, 18 | 14, 19 | 3, 5 |
| distinct such counts among those between, the less from either end | 20, 20 | 20, 20 | 20, 20 | 3, 5 |
| the longest run of those between in which both counts grow (kept) | 20, 20 | 20, 18 | 20, 19 | 3, 5 |

The second is safer, but counts nothing near a dead end, and a tenth to a fifth fewer ways got far enough. No local count sees a loop. Steering by the hops from one fixed device
raised the grid's median from 13 to 20, and left the least at 3. The missing fact was in the roster: its surveyed links give each relay the hops from the way's start, and show which branch ends.
Where the survey branches, a way goes one hop further, and two short copies count only if the survey puts their holders far enough apart. Adding their distances called 7 of 13 looped mines clear too soon.

## What the air taught

Figures are old stamps lost in the fall and the share witnessed in 120 s, on seeds 1 and 2. The tunnel has 30 sleepers and one gateway.

**The first version was far worse than 0.4.** These are on 0.4's radio, with one channel and two stamps a second, where 0.4 lost none and witnessed 89% and 99%.

| step | lost | witnessed |
| --- | --- | --- |
| the rules, with a far copy for all that one gateway has | 155, 167 | 53%, 46% |
| no far copy across a flowing upload; uploads leave a copy on their way | 138 | 63% |
| the far copy of what one archive has rests for 16 round trips | 72 | 64% |
| a round trip over 3 s narrows the window (not kept here) | 9, 8 | 86%, 100% |
| in place of that, wait 40 s for an answer and not 19 (kept) | 0, 0 | 100%, 100% |

We blamed the far copies, and then the windows. The cause was the patience: a tenth of round trips took over 25 s, each timeout sent its batch again, and no slow answer was ever measured.
The price is that a batch which is really lost waits 43 s among sleepers, and can miss its minute.

**Past capacity, every extra message loses stamps.** With trains, at four a second:

| sent beside the uploads | lost | witnessed |
| --- | --- | --- |
| everything | 343 to 414 | 54 to 58% |
| no far copy of what one archive has, and 16 s of gathering | 282 | 54% |
| nor a copy on the way, nor a far copy after 20 s | 21 | 91% |
| uploads with no receipts at all, as a bound | 0 | 0% |

So each extra is shed as round trips grow. A copy is left on the way only while uploads are prompt, or the gateway is over twice as far as a far holder. In long queues it takes four
silences, not two, to give a gateway up. That alone kept a device behind a fall from its far copies for 110 s, so silence with an overdue advert ends it too. Silence alone, 35 s past the usual round trip, also came in queues, and set off far copies that lengthened them. Batches of twice the size, gathered for 20 s, did harm on the old radio: 146 lost on one seed.

The last row is what deleting the slow mode costs: at four stamps a second on one channel, bare entries would save records at the price of their witnesses.

## A lone gateway

Its word is not enough, so devices within 20 of it owe a far copy that no upload can leave. At full rate that doubled the air (1,338 bytes a second against 640), so it takes only spare air.
`status` then truly says exposed. `mine` does not, as it is read from that same gateway: a liar there could show anything.

## Not built

Each relay saving a batch and answering for it would cost five writes and fifteen signature checks an entry, and the radio already repeats a lost hop.

Batches of twice the size for overdue entries gained nothing: 245 late stamps against 171, over four seeds of the dead end.

## Vehicles

The lab's checker found vehicles that called a stamp clear and then drove towards its far holder. Their own disk is no end of a span, so a vehicle first leaves the batch with its first relay, and sends it a hop further.

## Results

These have trains, and relays that serve far senders first. Neither the rules nor the radio cured the dead end alone: the rules on 0.4's radio lost 56 and 0, and with trains 21 and 25. Only seeds from 7001 were not used for tuning.

| | lost, 0.4 | lost | witnessed, 0.4 | witnessed |
| --- | --- | --- | --- | --- |
| the dead end, seeds 9001 and 9002 | 20, 64 | none | 17% | 100%, 98% |
| the same, seeds 7001 to 7004 | | none | | 97 to 100% |
| one channel, four a second, seeds 1 to 4 | 0, 11, 18, 2 | **4, 7, 96, 50** | about 26% | 78 to 100% |
| the same with no gateway | 216 to 362 | 143, 178 | | |
| 60 sleepers on one channel, two a second | | | 53%, 70% | 100%, 100% |

Both of the first two loads are about what the air carries, so small changes to the radio tip them over. Holding bulk back until a device had mine-wide time, and letting stamps' collisions count twice as far,
took the third row to 324 to 457, and the dead end to 41 on one seed. On close variants, the dead end's seed 1 lost 10 and 31.

Mid-tunnel at four a second, one lost far copy turned a device to the gateway's side for good, where it made none. Trying outward again took late stamps from 108, 23 and 51 to 14, 15 and 46. Seed 3 still loses one.

R5 stays open: past the air's capacity, a fall still takes old stamps.

## A `get` that waits

Since `get` waits for a far holder's proof, a new era's restart can fall inside it. The restart answered every open request with "ask again", so one drill saw an issuer not give its own record.
That cause is by reading and by the times in its report, as the drill's folder was gone. A `get` now outlives the restart.
