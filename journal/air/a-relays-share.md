# A relay's share, and a vehicle's chores

A relay calls several neighbours at once and takes shares by its backlog, which took late stamps from 829 to 150 in aftershocks and from about 350 to 5 on one channel. A vehicle's chores back off.

These three small changes came from tracing 0.7. Figures are simulated, on `d00d2e9d`. The two for relays were each measured with no other change.

## One neighbour at a time

In `aftershocks.toml`, 61% of a late stamp's time went in queues, and at most 2% on the air. The radio's queue held 4,096 bytes of exposed records, which is one full message. So a neighbour that was hard to find held up all the others, and a junction's hot links carried 1 kB a second, of 21.

It now holds four. Over ten seeds, that took 829 late stamps to 150. It costs 8 kB of memory. A message that has begun may cut a rest short, so the room is not given where rests are long.

## A leaf's share on one channel

A relay rested 2.3 s of each hop of 2.8 s, as it had the share of a device that sends only its own. It now takes one for each kB that waits, from 4 to 16, once its oldest has waited three rounds.

| trial | result |
| --- | --- |
| four shares, at seven stamps a second, on two tuning seeds | 548 and 161 late became 0 and 10 |
| up to 16, with five other changes to the record path, in a swamped tunnel | a fall takes 257 to 794 old stamps, for about 1,450 |
| up to 48 | it takes 66 to 116, for more current. Not kept |
| the same on two channels | 73 to 91% of answers are synchronized, for 100. So two and three channels give none |

On one channel the p99 current rises by up to 23%.

## A vehicle's chores

Questions and reports took 17% of a channel on a trunk road, as much as stamps and receipts. A vehicle gets few marked answers and has no queue, so it never knew that the air was crowded. It now goes by its own hops, and its chores take as few as one cell in 48.

Among 230 vehicles, that alone took issued stamps from 78% to 81. Beside six other changes it took 93% to 97. On one channel it was worse on both seeds, so it needs four.

## Tests

`Freight.*` in `mac_test`, and `Crowding.*` in `net_test`.
