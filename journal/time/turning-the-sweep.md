# Turning the sweep, and lines that ride it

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

Members also keep their slots, as a sweep may begin anywhere. Closing the joints afterwards still widens a part of the mine for 10 to 20 s, and a sweep with no old order is laid no faster than before.

## Lines

In calm a line crosses the district in under 2 s. A young group's took 7 to 15 s, so a round of pledges took 12 s, and late pieces added 100 µs.
The guess was that they were too long, at 21 to 30 bytes against 11. That was the smaller part. A forming group hurried each line to each reader as a message, at 0.2 s a hop, and a line that had been handed over was then left out of the sweep.

| change, added to those above | bytes | seconds to reach 99% |
| --- | --- | --- |
| before | 19 to 30 | 3 to 14 |
| bounds on mesh time in units of 100 µs, and not beside a small margin; silent seats only with a piece; two members first | 13 to 24 | 1.5 to 9 |
| hurry only for a device's first eight rounds in the group | 10 to 34 | 1.7 to 5 |

The first lines, with the charter, still go by hand: 12 s for 56 hops, and twice that in a burst of stamps.
