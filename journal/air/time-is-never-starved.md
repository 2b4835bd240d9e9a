# Why dense mines and busy roads lost their time

Dense mines lost their time for want of room for echoes. Encores, and links that bear gaps, took a level from 2,640 µs to about 270.

Version 0.4 had no time in a dense level with 15 vehicles, and the target's mine broke into 90 groups with no fault. The guesses were that slots ran out, that vehicles disturbed slots,
and that 100 hops were too many for a lease. All three were wrong.

Counters were put in each turn, and summed for each 20 s. Figures are of one seed unless two are given, so small differences mean nothing. The mines have the working radio:

| name | is | CPU |
| --- | --- | --- |
| level | 135 devices that hear up to 24, with 9 vehicles and no stamps. A member dies at 160 s, and figures are of the hand-over | 80 s |
| trunk | 51 fixed devices in a line, and 75 vehicles | 50 s |
| knot | 66 devices that nearly all interfere, on 6 channels with 15% loss | 40 s |
| long | 401 fixed devices in a line, 50 vehicles, and feeds at one end that stop at 200 s | 150 s |

## The cause

**Long keeps one group throughout.** Length and the loss of the feeds break nothing. But vehicles that drive between random places gather on the road that joins the two halves of a mine: about two for
each fixed device in the target's, by a rough model, after some minutes. **Trunk never gets a time.** That this is also what broke the target's mine is an inference: that mine was not run again.

Trunk and level fail in one way. A frame has echoes for 7.2 neighbours in calm, and 3.9 in a hand-over. A device of the dense level wants 10.5, and one of trunk 13.
Those left out were served every fourth to seventh beacon, but a link lasted only six rounds without. It then took long echoes, which left out more, and then introductions,
which went to each reader as about five frames. Those drowned beacons: 62% were heard, against 86% in calm. Four more loops fed that one:

- An introduction that was overtaken by its sender's next turn looked like a forgery. In unrest 10 to 14% of links were in that state, in which a turn with no echo counts for nothing.
- A turn that was too long for its frame was not sent, but went to each reader as a message. With two groups to name, that was up to 10% of turns.
- A move was told in one turn. Where 40% are lost, so were 40% of the mover's neighbours.
- A neighbour that could not make out a group said that it held no beacon, so each link between two groups lapsed at each change of group.

In a hand-over lines come four times as fast, and fit no turn. Each went to 4.3 readers one by one, which was most of the 19 frames a second.

## What was tried

| change, added to those kept above it | effect |
| --- | --- |
| a line is seconded for 1.25 rounds, as a claim is, and not for an eighth | level: p99 from 2,640 to 326 µs, frames from 19 to 16. Two liars that straddle a cut get 710 ms to forge a line, and not 71. That is outside the assumptions, by which a device stays a neighbour for 20 s |
| *not kept:* six partners for eight | 12 frames, but on another run twice the width in calm |
| *not kept:* slots scattered in a crowd; in no order at all | 615 µs; 5,590 µs. No more beacons were heard |
| an overtaken message is no forgery | no false alarms. Beacons heard at a start, 66% to 72% |
| links that bear gaps: the exact holding, seven timestamps, echoes guessed by rate | long echoes in a hand-over from 0.67 a turn to 0.30 |
| news is repeated only on a later beacon | calls in calm from 0.03 a turn to 0.005. No gain in a hand-over, where nine in ten are first calls |
| vehicles get only what the sweep leaves | trunk's fixed orphans from 5-25% to under 1%. The vehicles had no time |
| *not kept:* sequels, introductions and news as [messages for all](../../experiments/air/sequels-as-messages-for-all.patch) | level 7 frames. Trunk still had no time: those cells meet others' beacons, and 30% of sequels were opened |
| the same in encores; introductions in turn before a device has bounds; no founding before neighbours are met | trunk 99% synchronized, at 5.6 frames. Foundings at a start from 60 to 35-45 |
| *not kept:* invitations in encores too | two unanswered frames arrive too seldom. This was not measured alone |
| a turn is always sent; moves are told ahead; a link outlives an unknown group | level 268 and 277 µs, at 7 frames. Idle knot gets a time at 140 s. These were not measured singly |
| a vehicle does not move for neighbours that it never spoke to | moves from 7% of its turns to 1.5% |
| vehicles come before shallower neighbours | their p90 from 89 µs to 68 and 78; their p99 from 592 and none to 97 and 138 |
| a sequel whenever a vehicle lacks a line | no gain on a level, so it was at first dropped. On trunk, 63% and 97% tight became 97.5% and 98.7% |
| vehicles leave half of the ration of beacons out of turn | on trunk it had been empty in up to a fifth of turns. Its gain was not measured alone |
| vehicles are not invited to the young groups of a mine that has had no time | trunk has its time by 80 s on four seeds of five, and by 120 s on the last. Before, 100 to 140 s on three |
| no alarm from a device that only starts | beside a loop of reboots on two channels, the median current from 1.31 to 0.73 mA |

Two mistakes cost time. A sequel's turn at first looked like a forgery of itself, and the flag for an unknown group was at first read from the wrong end of the link. Each made a good change seem bad.
A new bit also showed an old fault: a beacon with no echoes was refused if its fields ended on a whole byte.

## Two later failures

**Trunk still had a start that took over 200 s.** Messages kept clear of every vehicle's beacon, and where fifteen gathered that left invitations few gaps. With 100 vehicles, none of four seeds had a time by 140 s.
Now they keep clear of vehicles only on one channel, and all four have. Also not introducing vehicles at a group's front gave 60 to 66% synchronized, against 32 to 71%. That was not kept, as a neighbour that never joins would starve them.

**One slow channel had become worse, after this work and the new back-off.** Sweep mine 118 has 24 sleepers, with interference to twice the range. These are the seeds on which it broke no promise:

| | sound |
| --- | --- |
| 0.4 | 3 of 4 |
| before this cure | 0 of 6 |
| the air counts as strained at a twelfth of a round, as windows are now narrower | 2 of 4 |
| **and votes always set out over time, and gather (kept)** | 5 of 8 |
| and one carrier in a group's first two minutes; and while strained | 4 of 8; 2 of 8 |
| strained, and rests between beacons out of turn, short or long | 4 of 6; 3 of 6 |
| strained, and six partners from nine neighbours on | 2 of 6 |
| encores | 2 of 4 |
| time backs off further | 1 of 12 |

Both changes at first applied to packed rooms too, where sixty devices then had no time, so those are left out. Mine 118 is still a matter of luck, as it was in 0.4.

## What is left

- **`dense-level.toml` keeps its time, but is not always tight.** Before the last three changes for vehicles, seeds 9411 to 9413 were 98.9%, 100% and 100% synchronized, with no broken promise.
  Only 9412 was tight, at a p99 of 121 µs. The others went to 0.4 to 2 ms at about 250 s, as they became anchored, and the rate then wandered by several ppm. On 9413 the group interval stayed near 105 µs.
  By their mean depths, 9412 had its datum near the feeds, and the others in the level. True time then flows against the sweep, over links that are served every fourth turn, and two such sources are seldom fresh together.
  A level of about 125 devices behind 600 m of decline shows it in a minute of CPU, if its feeds are down for the first 130 s and its calendars are good to 1 ms.
  There, [a sequel for those who lack true time](../../experiments/air/true-time-against-the-sweep.patch) takes p99 from 1,100 and 344 µs to 244 and 260, for 0.6 frames a second more on the calm seed.
  In every other turn it gives 351 and 281. It has met no other mine yet. Moving a leased datum to the feeds, now that hand-overs are cheaper, should do better and cost no frames.
- Knot under load takes 140 s to get a time on one run, and over 200 s on another. Its greetings, invitations and votes still share cells with records.
- Small mines send 2.3 to 2.6 time frames a second in calm. In a tunnel of 125 the excess is votes.
- A vein with four neighbours and four channels splits where a link has faded on both pairs of channels, which is one link in a hundred. One path is left there, which is not enough.
- Radios with under four channels have no encores, and sweep seeds 9215 and 7510044 still have no time in calm. The second has a link in a thin tunnel that passes few beacons.
