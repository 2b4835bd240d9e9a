# Turning the sweep, and lines that ride it

A new group keeps or mirrors the old order of beacons, and a first sweep follows the invitations: tight in 48 s, from about 60.

## The problem

A device chooses its slot after its sources. Against the old order, each change travels a hop in a round, and a turn moves only once its slot is at rest. So a sweep of 56 hops took over 30 s to lay, with news 5 to 25 s old meanwhile.
The age of each device's news was traced in a district with no stamps, and in a line of 400 that was cut into 31 pieces and healed. Each figure is of one seed, and seeds differ by about 10 s.

## Slots

| idea | effect |
| --- | --- |
| **Keep the old order, or mirror it (kept)** | After a lost datum, news was under 3 s old 6 s after the group had spread |
| Mirror any order, however short | The line took 89 s, against 74, as each piece adds two joints. **Only beyond six hops (kept)**, with a brief hold of first slots: 66 s |
| Keep it for 48 rounds, or **20 (kept)** | A rockburst under load: not tight by 70 s; 53 s |
| Then shift each stretch as a whole, keeping distances | Worse. Its devices still move at different turns, and news was 5 s old, against 3.4 |
| Leave joints for five minutes | A heal took 44 s, but the line stayed at 240 to 290 µs, where it has 205 |
| All move on every eighth round, or fifth, at rest or not ([patch](../../experiments/recovery/moves-in-step.patch)) | A start with no feed took 108 to 123 s, against 105. Several changes are on their way at once, so no snapshot is in order |
| Hold the slot that is first chosen, as the invitation arrives | A start with feeds took 60 to 74 s, against 57 and 59 |
| Take a neighbour's slot from its invitation | 57 s against 59 |
| Mend small disorders while the old order is kept | 71 s against 60 after a fall, and 27 s both ways after a lost datum |

Members also keep their slots, as a sweep may begin anywhere. Closing the joints afterwards still widens a part of the mine for 10 to 20 s.

## Lines

In calm a line crosses the district in under 2 s. A young group's took 7 to 15 s, so a round of pledges took 12 s, and late pieces added 100 µs.
The guess was that they were too long, at 21 to 30 bytes against 11. That was the smaller part. A forming group hurried each line to each reader as a message, at 0.2 s a hop, and a line that had been handed over was then left out of the sweep.

| change, added to those above | bytes | seconds to reach 99% |
| --- | --- | --- |
| before | 19 to 30 | 3 to 14 |
| bounds on mesh time in units of 100 µs, and not beside a small margin; silent seats only with a piece; two members first | 13 to 24 | 1.5 to 9 |
| hurry only for a device's first eight rounds in the group | 10 to 34 | 1.7 to 5 |

The first lines, with the charter, still go by hand: 12 s for 56 hops, and twice that in a burst of stamps.

## In the wake of the invitations

The order in which devices join a group is already one in which news can flow, as each has two neighbours that joined before it. Holding the first slot, and taking slots from invitations, had each gained nothing alone.
They work together with a third thing: room. A device draws one of the seven slots after its sources, and holds it for 20 rounds. Those that join at once then seldom clash, and a later move pushes nobody.

These are seconds from a cold start until 99% of a branch of 40 hops is within 200 µs, on three seeds.

| slots | seconds | p99 afterwards, µs |
| --- | --- | --- |
| as before | 64, 48, 72 | 134 to 144 |
| one of three | 50, 58, 64 | |
| one of six | 42, 44, 42 | |
| one of seven, and its gaps left | 42, 44, 44 | 147 to 155 |
| **one of seven, and gaps closed at once (kept)** | 48, 50, 46 | 138 to 144 |

Once a sweep is in order, a change crosses it in a round, and all move together. An old sweep's gaps are closed far more slowly, as each cost about a microsecond, and moves came with stalls of seconds.
Moving a turn to a new group's time after 6 rounds, not 12, gained nothing.

That hold cost a successor in an old mine (S163). Devices within six hops of it have no old order, and kept their lots for 11 s, with everybody else behind them. These are twenty seeds of a loop of 139 devices that loses two members, 13 to 23 s later. Calm has 50 µs.

| devices with no old order, in a mine that has had one | the middle seed's p99, µs | seeds that are tight |
| --- | --- | --- |
| before lots were drawn | 63 | 15 |
| draw lots and hold them | 73 | 12 |
| hold their old slots, and leave gaps | 67 | 15 |
| none holds, and orphans keep their depths | 66 | 16 |
| **none holds within six hops (kept)** | 63 | 13 |
| the same, and gaps are left | 66 | 14 |

The counts differ by little more than chance: on twenty new seeds, the rule that was kept gave 67 µs and 12. The two dead leave three links across their gap, and each is needed. One seed has a bad link among them, and stays at 110 µs. In two, each side founds a successor, and a third takes over where those meet, 3 s later.

## Round a loop

After a fall beside a live datum, the stretch behind it kept its old distances, which could only count up. Votes sank there, and a district had 2 s of lease left.
Nobody now takes a way through an orphan, and a sleeper that loses its news gives up its depth. A ring reached its new width in about 35 s, against 75.
That width is 235 µs at 62 hops. So 68% and 91% of two seeds' stamps were tight in the first two minutes of `district-one-ramp`, and the first had 69% before this change.

## A far move under a lease

The sweep used to stay with the parent until 16 s before the change. Two groups' claims leave a small frame no room for readers upstream, which is the likely reason why the heir's news stopped for up to 49 s.
An adit of 70 hops ended with a margin of 12 ms. The sweep now turns as the heir arrives. The adit went from 275 µs to 145, four minutes after its feeds stopped. Its median was up to 1.2 ms for 50 s meanwhile, and its p99 10 ms.

Counting landmarks there widened it by a tenth, and takes two minutes, which is now most of a move. It begins after 40 s over 200 µs, where it waited 90 s over 160.
A device could also take its distance from an earlier group's datum for the direct way, and begin a count for nothing. That was found by reading.
It was first blamed for a slow widening of a mine of 8,000, but a crowd of vehicles is the likelier cause of that.
