# Spreading a group among sleepers

Seven cures took an heir's crossing of 40 sleeping hops from 45 s to 13.5, and holdover from 29% to none.

**Status:** Partly replaced by [one owner of the air](one-owner-of-the-air.md) and [turning the sweep](../time/turning-the-sweep.md).

## Problem

On the 802.15.4 radio, one lying member put a tunnel of 40 hops in holdover for up to half of a run. Its heir took 45 s to reach the far end, and the parent's lease ended first.

Figures are for `scenarios/faults/refound-field.toml` with seeds 1 to 8: medians, but the mean of holdover and of frames. *Spread* runs from the founding to the last device's joining.

## What was wrong

| fault | cure |
| --- | --- |
| Sleepers missed the second frames of trains. The receiver goes off as the first ends, and is on again 0.35 ms later. A third of second frames start sooner | The sender pauses after the first: `TrainPause` |
| The second neighbour to tell a line waited for the air, and by then the window had closed | Whoever hears long news stays awake for half a round |
| A line out of turn was cut to one frame, and so served three neighbours | It serves them all |
| A lost telling was repeated only after two rounds | The first three wait for nothing, while the ration of beacons out of turn lasts. Without that condition, frames of 90 bytes had 6% of holdover on one seed of two |
| A line that gained a grant had to go whole, which does not fit the sweep. It then crawled at two devices a second, so voters disagreed for 100 s on whether pledges were asked for | A change can add and drop fields. A long line is passed on as soon as it is believed |
| Voters beyond the front pledged to the parent, which no longer counted them. That put a margin on the heir for 20 s | A member that has left stops asking |
| An heir was founded 5 s into the gap, and votes take 8.4 s to make a quorum. The same margin | It is founded after 10 s |

Nothing changed in what makes a line believed.

## Steps

Runs of 260 s, with figures from 120 s:

| design | spread | holdover | half-width, p99 | frames a second |
| --- | --- | --- | --- | --- |
| before | 44.5 s | 29% | 25 ms | 2.40 |
| every cure but the last | 22 s | 0.5% | 848 µs | 2.55 |
| the same, but long lines wait for the next turn | 20 s | 1.2% | 3.1 ms | 2.55 |

Runs of 230 s, after [tips](../time/tips.md) had made claims longer. The hand-over is half of what is measured. Each row with "and" adds to the one above.

| design | spread | holdover | half-width, p99 | frames a second |
| --- | --- | --- | --- | --- |
| every cure but the last | 19 s | 0.2% | 838 µs | 2.86 |
| and founding after 10 s | 21 s | 0 | 295 µs | 3.07 |
| and an heir's short lines wait for the turn | 20 s | 0 | 302 µs | 3.06 |
| and lines are restated less during a hand-over | 20 s | 0 | 275 µs | 2.84 |
| and the heir's first lease and the parent's last piece are not news | 20.5 s | 0 | 278 µs | 2.75 |
| and news goes within 4 slots, not 16, or not at all if others have told it | 17 s | 0 | 224 µs | 2.79 |
| and those nearest the front speak first | 17 s | 0 | 228 µs | 2.78 |
| **chosen**: the changes of the second, fourth and sixth rows, repeats within 24 slots, and other work on the survey | 13.5 s | 0 | 213 µs | 3.11 |
| the same, telling a long line once (`experiments/spreading/tell-once.patch`) | 14.5 s | 0 | 272 µs | 2.67 |
| the same, with no tips in the heir's claims (`experiments/spreading/no-tips.patch`) | 13.5 s | 0 | 211 µs | 3.13 |

Letting lines take the place of a fourth echo in turn made 0.2 beacons a second overrun their slots. It cost 50 µs on the group interval, and saved 0.13 frames a second.

Two designs were not built. Relaying the parent's votes beside the heir's needs a second distance and mask in a frame that is already full, and makes the hand-over longer.
Sending the charter down the parent's sweep in pieces helps only an heir that is beside its parent.

## Wrong guesses

- *The size of an invitation is the trouble.* It is no smaller now, and spreads three times as fast.
- *The holdover that followed was votes lost near the datum.* They were polls, which nobody sends again once pledges are asked for.

## What is left

Two groups' claims leave room for five echoes in place of eight, and none for lines. So for the 50 s of a hand-over, every line goes out of turn, and a device sends about 130 frames more.
On the whole mine, where junctions and vehicles need more echoes, the same lie gave a spread of 15 s and 0.01% of holdover, but 1.1 ms at p99 and 0.6 ms on the group interval (one seed, figures from 85 to 200 s).
With gateways, 40 stamps a second and 47 faults at once (`tests/witness/machines.toml` on batteries, 620 s), holdover is 2.2% and the widest answer 16 ms, where it was 55 ms. Up to 29 groups still form after the hand-over, and we have not traced why.
Those are misses. A second claim that need not be in every beacon might cure them, and needs guesses that outlast a beacon without it.
