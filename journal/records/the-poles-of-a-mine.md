# The poles of a mine

The issuer picks two holders a fall apart from the survey, which took a short loop from up to 243 late stamps to none.

**Status:** Partly replaced: [one map](one-map-of-the-tunnels.md) now chooses every far holder.

## The problem

Relays found a far copy's way by themselves, and reckoned its length from lists of neighbours. That failed in both directions.

- **Stuck.** In a drive of 21 devices with a bypass and a stub, 86 to 243 stamps were late on each of five seeds, and most never got clear. Only the two ends would do, and ways from the middle did not find both.
- **Called clear too soon.** A run of 8,000 processes had 21 to 26 reports that hid an exposed stamp, and did not keep which. Reading showed that a vehicle has no surveyed links, so it never added the margin for junctions. Twelve vehicles on a level with three crosscuts gave 12 and 24 such reports, and five stamps that never got clear. That this was the large run's cause is likely, but not shown.

Eight earlier rules had each cured one shape. The survey had the whole answer, if only distances could be read from it.

## Distances from links

A link passes over about four devices, so hops are too coarse. Call two devices adjacent if no third is nearer to both. These are the errors, for pairs 17 to 22 devices apart, in 25 drawn mines of each kind with four neighbours each way:

| "nearer" means | trees: exact; too long | loops | grids |
| --- | --- | --- | --- |
| fewer neighbours differ | 58%; 9% | 54%; 3% | 17%; 0 |
| more are shared | 21%; 0 | 22%; 0 | 100%; 0 |
| that, and in a tie its neighbours are among the other's | 56%; 0 | 67%; 0.4% | 100%; 0 |
| **that, and in a tie it has fewer neighbours** | 89%; 3% | 87%; 2% | 100%; 0 |

Ties are the rule near dead ends, which is where the answer matters. The third never errs upwards in a tree, but does in small loops, so it would need a margin too. The fourth was kept, with a margin wherever the survey is uneven.
With eight neighbours each way and tiny loops it was up to 6 too long, so the margin grows with the links. At first only a visible junction called for it. A loop of three devices then passed for plain tunnel, and one sweep seed in 200 called stamps clear wrongly.

## The design

Relays still find the first way, as that is cheap and needs no survey. Two things are new.

1. A far copy that the survey puts within a fall does not count.
2. Once a way ends short, the issuer picks *poles*: two devices in reach that lie a fall apart, or else the furthest. The packet names every device on the route, and each relay skips as many as it can. It ends with the first that hears none of the rest, which tells the issuer exactly where a fall lies.

Naming only the relays would fail on each dead one, and take ten tries to learn of one fall. Naming only the target would have every relay work out the map, and could not go round a cut loop.

| late stamps (hidden ones) | before | after |
| --- | --- | --- |
| the short loop, five seeds | 86 to 243 | 0 |
| vehicles among crosscuts, two seeds | 1 (12), 5 (24) | 0 (0) |
| vehicles on a road of 24 sleepers, the one seed of 16 that failed | 2 | 0 |
| beside a fall, on mains, the one seed of 4 that failed | 10 | 0, and on 19 more |

The two changes were not run apart, as a copy that the first refuses needs the second to be made good. Sweeps and older tests then found:

| seen | cure |
| --- | --- |
| a drive forks within a link of its end, and 315 stamps went to the shorter tip | hops from each device of a neighbourhood round a distance differently, so their sum tells tips apart. Both get a copy |
| a wormhole's victim tried four devices that it could only hear: 101 late | routes keep to surveyed links |
| exploring took five times as many hops as records did | it waits 25 s on crowded air, and nearly stops once the poles are reached |
| a device aborted in a run of 8,000: one batch found a gap beside it, which hemmed in the next, due at the same instant | that is no broken invariant, so it looks again |
| one lucky probe left a device on a detour of twice the hops | detours lapse |
| a new holder that kept nothing, or an old one that had lost its disk, hid an exposure | each is in doubt until it has proved an entry |

## A relay that calls the air crowded

Silence on crowded air was put down to queues, so a liar could drop uploads for minutes. These are late stamps, summed over six cold starts of a small vein, and over three seeds of an overloaded tunnel:

| | vein | tunnel | the liar is passed in time |
| --- | --- | --- | --- |
| wait | 312 | 1,599 | no |
| send again once a question has had no answer for 15 s | 513 | 2,322 | yes |
| **ask by other relays, and send again only if that is answered first** | 386 | 1,608 | yes |
| the same, unless this device's own hops are slow | 356 | 2,015 | yes |

Single seeds move by a factor of two, so only the second row is clearly worse.

## What is left, and the lab's check

On 250 kbit/s, while a mine seeks its time, a hop of records takes 10 to 77 s where one of health takes 1. Letting records count a third as many rivals gained nothing: 342 late in the vein, against 312.
So `sim` and `sweep` enforce the minute from 1 Mbit/s, and three minutes below that. Of the sweep's 200 fixed seeds on one channel, 1 or 2 have late stamps, all on slow radios.
The working district has none on three seeds. On four channels it has 1,300 to 2,200, mostly from its start, and two of the seeds miss even three minutes.

The check also found that in a room where all hear all, nothing shows who is far. Copies on 21 devices would do by counting, at ten times the air of a room that has none to spare. Coordinates in the roster would, but the lab's rosters have none. Neither was built, and the check leaves such rooms out.

## The floor of a stamp's wait

`one-tunnel.toml` at 100 stamps a second should wait 50 ms at p99. These are simulated for 130 s with no events, on one seed:

| | p50, ms | p99 |
| --- | --- | --- |
| 5 a second, and no far copies | 12 | 39 |
| 100 a second, and no far copies | 13 | 50 |
| as built | 16 | 74 |
| far copies each 20 s, not 5 | 16 | 77 |
| a third neighbour is asked after 30 ms, not 100 | 16 | 71 |

Two entries and two receipts take 9 to 12 ms, and repeating lost frames makes that 39 at p99 on nearly empty air. The stamps' own rivalry brings it to the limit, and the far copies that promise 4 demands add the rest.
Gathering them for longer gained nothing. So 50 ms is not to be had by timing the copies: it needs quicker repeats, or another channel.

That scenario's burst waits about 1.4 s at p99, where 0.4 had 0.8. Gathering is not the cause. On two short runs, limits of 1, 0.5 and 0.2 s gave 1.5 to 1.9 s, 1.5 to 2.0 and 2.0 to 2.7.
