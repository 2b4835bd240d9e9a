# Founding by a few rules

Every member of a new datum needs its own cause and takes the middle of its neighbours' times, so no liar chooses the start.

## Problem

Each mine that failed to mend had been cured by one more rule. One in 700 still failed, and the rules had become a liar's tools:

| rule | what a liar did with it |
| --- | --- |
| An orphan takes a founder's time if that has a better pedigree, or is within an hour | started the mine an hour, or three years, ahead |
| No hand-over while the members say that a lease is on its way | kept a datum of two for ever, with no lease or with the rate moved by 237 ppm |
| A member's distance from its line is excused by the width of its ruler | widened its own links, and held a thin mine at 4 ms |
| Any restated line is relayed | doubled the mine's current |

And the loss of two members made orphans of the whole mine at once, who founded up to 180 rivals.

The rules that replaced them are in [the manual](../../docs/recovery.md). Figures below are from the simulator, on 161 devices unless they say otherwise.

## Who chooses the start

| option | verdict |
| --- | --- |
| Each member draws its first line on its own calendar | Not built. Lines a second apart would take 40 minutes to meet |
| The middle of the four members' opinions | Not built. A liar may choose the one device with a wrong calendar as a fellow member, and two of four set the middle |
| Opinions are averaged from round to round until they agree | Not built. While a device has heard only two others, a wrong time can become its own and be passed on |
| Each tells its own opinion, and signs within the spread of its neighbourhood's middle | **Chosen.** It takes 11 bytes, and only from orphans. There is no last resort, which is what the liar had used |

Wrong guesses:

- *True time can be taken at second hand like any other.* Opinions are good to a millisecond, so the group did not count as being on its feeds, and waited 60 s for them.
- *Only the founder need know its links.* One member drew its line on two rates that it had not measured yet. The group was 200 to 450 µs wide until that member was replaced.
- *A device that restarts among survivors can ignore their successor.* It could not check the parent, so it declined. The restarted devices then founded on their disks, half a second off, and the survivors joined them.
- *Trying again finds other members.* A neighbour's tag is mistaken one time in thirty, and the mistake lasts. Where that made the only set of four, every founder chose it for ever.

## Keeping a loss local

Two members die in a tunnel on the 802.15.4 radio:

| design | groups at once | holdover | widest |
| --- | --- | --- | --- |
| before, on the one seed of two where both were members | 8 | 2.6% | 5.7 ms |
| each waits for those nearer the datum | 2 to 3, from 15 foundings | none | 2.3 ms |
| and a neighbour that has joined the successor still counts as ahead | 2, from one founding | none | 2.3 ms |

Successors that are named beforehand were not built. They save only the charter's bytes, and founding takes under a second of the 20 that the change does.

Being first rests on distances, and those misled us three times. They count up once news stops, unevenly, so they are now frozen at the last news. They also rise in waves as an heir spreads, so a device
could seem nearer than all its neighbours. And a leased group is handed over only once in each 20 s, so every far device's wait had run out by the first chance. Only those within two hops now get that chance.

## Placing a first datum

On `wide-links.toml` the first datum is thin. Filling it at once, as the new rules first did, kept the heir from being moved to the middle, and kept a rate that no poll had checked. The half-width was 38 to 47 ms
on three runs. A first group is now mended only once it asks for a lease, and waits eight rounds after its quorum has answered. That gives 27.6 to 29.1 ms on seeds 1, 401 and 402.

## Hand-overs on small frames

An heir keeps three of its parent's members where it can, so claims on the heir serve both. We expected that to make a hand-over tight on 116-byte frames, and it did not: the widest group interval
went from 1.35 to 1.0 ms on one seed. News stalled at the front of the spreading heir, and again as the sweep was laid out afresh. Those are faults of the schedule.

## Margins

The model of founding found one fault that reading had missed. A liar in a datum of three could ail for 7 s, rest for a round, and never be replaced. Lapses now add up there.

A margin is as wide as the widest pledge, and closes by only 0.5 ms a second. So three things that widened pledges cost minutes:

| cause | cure | before | after |
| --- | --- | --- | --- |
| A voter pledged while congestion made its bounds hundreds of ms wide | it pledges nothing wider than holdover from its last pledge | 150 ms, for over five minutes | |
| Rates expire after 58 s, which is before a lease ends | a vote takes its bearing as old as it is at the vote | 8.9 ms, tight after 90 s | 2.6 ms, 68 s |
| With a member missing, the last 14 s of a pledge are a cone | the lease is 47 s meanwhile | below | below |

| seeds 1 and 2 | lease of 62 s | of 47 s |
| --- | --- | --- |
| three members crash every 20 s: the median device at its widest | 34 and 32 ms | 9.7 and 8.7 ms |
| the same: tight after the last | 103 and 84 s | 66 and 49 s |
| `upkeep.toml`: the median device at its widest | 36 and 44 ms | 6.1 and 0.8 ms |
| the same: a restarted device is tight after | 123 s; not in 140 s | 72 and 55 s |

[An earlier trial](lines-and-leases.md#a-shorter-lease-while-a-member-is-missing) found no gain, because it spared a lease that was already exact. The loser is `experiments/leases/always-long.patch`. On small frames the lease stays long, as a hand-over there can take 35 s. That was not measured.

A datum of five would spare a member, and remove the cone without this. It was not built: four is part of every stored record, and a tunnel with four neighbours each way has sets of five only while none is dead.

## Rationing lines

A ration of bytes stopped a member that restated long lines. One that changed four bytes at a time stayed inside it, and still doubled the current, since a line costs frames and not bytes. The ration is now mostly of lines.

## What was deleted

Ranking groups by their votes, the demotion of a refused group, the voter's gradual relenting, the longer patience of a device that is still led, and the counter readings that gave an heir's survey its first rate.
The last was missed once: a group that had never had a lease was left at once, and its heir was 310 µs wide for a few seconds. It now changes over at one instant like any other.

The code did not shrink. Opinions, turns, rations and stopping in good order took more lines than those gave back.
