# Margins that outlast their cause

An undertaking ends after ten minutes and voters vouch for each other, so a long blackout leaves no margin.

## Problem

A margin closes at 275 ppm at the default ratings, so each 100 ms costs six minutes. Four faults left margins that were far wider than anything that had happened.

| bug | the voter's doubt came of | half-width |
| --- | --- | --- |
| [S457](../bugs/service/s457-long-blackout-stays-wide.md) | an undertaking that spread by 41 ppm through an hour's blackout | 246 ms |
| [S465](../bugs/service/s465-feeds-fail-first.md) | one that spread by 410 ppm against true time | 1.5 s |
| [S469](../bugs/service/s469-late-links-leave-seconds.md) | a reboot, and then neighbours' bounds that had every slip added | 1.1 s |
| [S205](../bugs/service/s205-split-with-no-quorum.md) | a reboot, and then bounds that had been in holdover | 124 ms |

In each, no lease had been granted for a long while, so mesh time had long been free. The voter could not prove that.

## An undertaking must end, or votes must be allowed for

Take a voter whose last write was an hour ago. Either the power failed then, or its disk did, and it voted until a second ago. Its disk and calendar are the same in both.
So either it stops voting some while after a write, or it allows for an hour of votes. Mixing the two among voters does not help, as any two quorums meet.

| option | outcome |
| --- | --- |
| No end, as before | A failing disk never stops a vote. Every long blackout is wide for long |
| End after 45 s | Not built. `upkeep.toml` fails half the disks for five minutes, and owes tight times |
| Past the end, vote with a margin that grows | Not built. It is no longer tight either, only narrower than holdover |
| End after ten minutes | Chosen. The margin is greatest after a blackout of that length, and gone after about 25 minutes |

The end is a mesh time, so that it needs no calendar. Any rough bounds on mesh time place it.
An old disk would put it far too early. So it is put no further back than the width of those bounds allows: if the mine ran on, they are narrow, and the voter waits as before.

## Voters vouch

That does nothing for a voter with no calendar, whose only bounds are its neighbours'.

| option | outcome |
| --- | --- |
| Take the margin from the best n - q + f + 1 votes | Not built. It gains one vote, and only where n + f is even. It would have passed S469's script and little else |
| Neighbours pass on the last lease's bounds | Not built. Any neighbour may have stepped in its turn, so those carry every slip too |
| Vote as an heir's voter does, with `parent_until` | Not built. After a split the last lease is not the parent's |
| Other voters vouch | Chosen. Like a pledge, a voter's word needs no slip |

A voter that saw an exact lease at t0 knows that any lease up to t left mesh time within 681 ppm x (t - t0) of it, and that 275 ppm x (now - t) is free. So t advances by 0.29 s each second.
That is why a voter saves the end of its undertaking as soon as it stops voting. With the ten minutes left standing, S205 would wait for half an hour.

## Results

All four scripts pass. On daemons, S457's mine is tight within 40 s of its start, where it took 15 minutes.
`model/undertakings.pml` holds, and fails without each rule. S101 is not helped: its leases are recent.

## Vouching that came too late, and then stopped

On seed 4711, S205's mine was still 40 ms wide 240 s after its heal. The votes showed two causes.

The restarted voters needed others to vouch up to 164 s. The group's time ran up to 180 ppm off their counters, which leaves 95 of the 275 ppm. So for most of them t advanced by only 0.1 s each second, and had reached 157 s at the heal.
A margin already counts on what members and feeds prove of a counter's rate. Vouching now does too.

So the first lease had a margin, and by 440 s it had replaced the exact lease from which the voters vouched. The rule was to take a later lease once it was narrower than the earlier could have grown. But such a lease vouches for nothing until its own margin could have closed.
A voter now keeps its last exact lease as well, and says the better of the two.

| seconds from the heal until all are within 1 ms | seed 4711 | seed 5 | the worst of 22 others |
| --- | --- | --- | --- |
| before | over 259 | 122 | 62 |
| keeping the exact lease | 142 | 122 | 62 |
| and counting on the proven rate | 40 | 40 | 40 |

`Voter.VouchesOnly*` holds the arithmetic to true time, on clocks at the ends of their ratings. The model's rule is unchanged, as it has no rates.

## Cost

- If more voters than may be faulty cannot write for ten minutes, the mine goes into holdover until they can. A full disk usually still rewrites this row.
- One more write when a voter stops voting, and 11 bytes in the row.
- 3 to 5 bytes in a vote, while a group has no exact lease. Members of 0.5 pass them on, and count the margin.
