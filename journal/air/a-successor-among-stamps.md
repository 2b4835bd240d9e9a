# A successor among an accident's stamps

A successor's edge now demands the air in tunnels too, and orphans are not told the time of dead feeds. In a sealed part with aftershocks, 44 to 47% of the stamps are tight in their group, for 32 to 36%. A plain road gains nothing, and a tighter sweep was left out, as it slows a cold start.

## The problem

[Forks](../time/what-forks-gave.md) are not in the product, so a successor still goes to each reader by hand. On a quiet road of 50 hops that takes 18 to 20 s. Among vehicles and aftershocks it took about 30 s for fewer hops, and in one trial it gained only 18 devices in 10 s. Widths grow by 15 µs/s meanwhile, and faster once the old lines are overdue.

We looked for small changes that no bound depends on.

## Method

The mines and the switches are in [experiments/spreading](../../experiments/spreading/README.md). All figures are simulated. *Stamps* is the share of those asked for in the 50 to 60 s after the accident that were within 200 µs in their group. One with no interval counts as wide. *Late* is the fixed devices' p99 from 45 s after it. Runs of one seed share their first minutes, unless a switch is on from the start.

## What was kept

| switch | change |
| --- | --- |
| `notruth` | Stale bounds on true time were told to every orphan, which is everybody after an accident. They took six bytes of a turn that has hardly room for a line. Now only a device with no group, or a fixed one that is new to its neighbour, is told |
| `front` | A device demands the air for time while two neighbours are in another group, as [in a crowd](fronts.md). Outside crowds it does so only once the era has had a time, and counts vehicles only for 32 rounds after it has changed group. It still gives up after 256 rounds |

| `sealed.toml` | seeds | stamps, % | before | late, µs | before |
| --- | --- | --- | --- | --- | --- |
| `notruth` alone, in a first form that told only devices with no group | 1, 3, 4, 5 | 60, 39, 55, 46 | 36, 33, 50, 35 | 197, 613, 200, 292 | 735, 693, 216, 1,588 |
| `front` alone | 6, 7, 8 | 35, 37, 37 | 33, 32, 36 | 428, 369, 709 | 1,777, 642, 615 |
| **both** | 6, 7, 8 | 44, 47, 46 | 33, 32, 36 | 307, 248, 271 | 1,777, 642, 615 |

Seeds 6 to 8 were not used to choose them. On those, vehicles' answers went from 40 to 51% tight to 56 to 66%. Stamps issued were 81 to 84%, for 81 to 85%, and the median current was 0.1 to 0.2 mA less.

| both, elsewhere | seeds | stamps, % | before | late, µs | before |
| --- | --- | --- | --- | --- | --- |
| `busy-road.toml` | 3, 4 | 61, 53 | 58, 50 | 784, 407 | 3,306, 846 |
| `long-road.toml` | 1, 2 | 94, 97 | 94, 97 | 193, 175 | 196, 172 |
| the same at 20% loss | 1, 2 | 77, 81 | 77, 78 | 356, 344 | 369, 490 |
| on one channel, where `front` does nothing | 1, 2 | 94, 95 | 91, 94 | 188, 179 | 184, 167 |
| with an `edge` liar in each neighbourhood | 1 | 94 | 92 | 194 | 203 |

On the four plain roads, the cold start and the calm p99 did not change at all. No interval was wrong in any run. Some stamps were not clear in time on the busy road and on one lossy seed, about as many with the changes as without.

**This is far from the 90% that is wanted.** On the new seeds of the sealed part and the busy road, 96% of devices were not tight again within 50 s. The lease is waited out as before. The whole rockburst was not run for this entry.

## A tighter sweep

A new sweep leaves three slots free at every other hop. Without them news is younger, and the calm p99 is about 10 µs less. But each move then pushes all behind it, which [had been seen before](../time/the-sweep.md). *Start* is the seconds until 96% of fixed devices stay tight.

| switch | mine | calm p99, µs | before | start, s | before |
| --- | --- | --- | --- | --- | --- |
| `nospare`: no free slots | long road | 174, 175 | 184, 185 | 62, 63 | 61, 53 |
| | at 20% loss | 284, 264 | 303, 343 | never | never |
| | one channel | 149, 155 | 162, 163 | 63, 112 | 55, 53 |
| | sealed | 180, 204 | 180 to 193 | 98, 82 | 54 to 68 |
| `nogap`: and gaps of two are closed | long road | 174, 177 | 184, 185 | 69, 63 | 61, 53 |
| | sealed | 178 | 193 | 108 | 63 |
| `junction`: free slots only where there are over eight neighbours | sealed | 192, 172, 177 | 181, 180, 184 | 81, 70, 70 | 56, 64, 68 |
| | busy road | 190, 192 | 199, 204 | 55, 55 | 64, 72 |

Real mines have junctions. There the gain was not steady, and the start was slower on every seed, so none was kept. `junction` is the one to try on a whole mine.

## What else failed

Unless it says otherwise, each is alone on seeds 1 and 2 of `sealed.toml` with `nospare`, where stamps were 34 and 37%.

| switch | idea | stamps, % |
| --- | --- | --- |
| `keep` | keep slots when the group changes | 35, 42. On the long road, no change |
| `ride=36` | keep room for a line in each turn, and do not hurry a successor's | 38, 40. On the long road 96 and 97, for 94 and 97, but calm was 2 to 3 µs wider |
| `alltell` | invite even a neighbour that two others are inviting | 34, 47, with more frames |
| `keep` and `alltell`, added to what was kept | | 38, 47, 37, for 44, 47, 46 |
| `orphans` | every orphan demands the air | 33, 46. Only 72 and 80% were issued, for 82 and 84 |
| `wake` | orphans stay awake | 33, 41, for 0.1 mA |
| `fv` | fixed devices get news first, however few the vehicles | 34, 41 |
| `hand` | invite by hand on strained air too | The same runs: that air never counted as strained |
| `encinv`, `fast` | invite in encores; speak sooner out of turn | The long road took 18 to 21 s, for 18 to 20 |

Departed vehicles already make room in the table of neighbours.

**Wrong guesses.** That invitations were held up in encores, which `hand` disproved. And that `keep`, `fv` and `alltell` added up: together they gained 1 to 5 points on three seeds, and two of them lost up to 9 on the next three. One run differs from the next by about 5.

## Bugs that remain

| bug | why |
| --- | --- |
| S160, a successor at one end of a short loop | The two sides give up their datum as much as 5 s apart, and the first successor [crosses the loop meanwhile](../time/replacing-a-lost-datum.md). Nothing here changes when they give up |
| S163, wide beyond two dead members | They leave [three links across the gap](../time/turning-the-sweep.md), and each is needed. No use of the air mends a poor one |
| S964, a margin after all voters but one reboot | [Nobody is left to vouch](../bugs/service/s469-late-links-leave-seconds.md) for the leases that have ended. That is a rule of the votes, which were not touched |
| S981, two members lost in a hand-over | The heir is [given up after 80 s](../bugs/service/members-fail-in-a-hand-over.md), and its lease is then waited out. Spreading is a small part of that |
| S180, vehicles in a crowd | They cannot keep their links. On the busy road 68 to 78% of their calm answers were tight, with every switch. Only [serving them as clients](vehicles-as-clients.md) has done much better |
| S251, a new group on a busy road | The busy road's late p99 fell by half or more, but that road has half as many vehicles for each device, and its fixed devices are still wide. A few seeds cannot close a bug that only some show |
| S940, an impostor | It [takes a vehicle's sources](../bugs/service/s940-an-impostor-widens-vehicles.md) in calm, where there is no front |
| S980, a vehicle that meets nobody | [Its cause is not known](../bugs/service/vehicles-widen-in-calm.md). It shows in calm with live feeds, where neither change acts |
