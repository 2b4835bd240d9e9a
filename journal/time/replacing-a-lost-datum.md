# Replacing a lost datum: bridges, no inherited quorum, and the middle of a loop

Bridges and founding where rivals meet make a district tight about 28 s after it loses its datum, and 70 s mine-wide.

## The problem

A district whose datum at the portal died never got tight again. The loss opens its loop, and the successor at one end is 7.4 km from the other: 230 µs. Other losses took a minute, mostly to measure the new rulers' rates.
Every founding, joining, line and move was traced. Figures are seconds until 99% of a district with no stamps is within 200 µs, as group / mine-wide, on one seed.

| | before | bridges, no inherited quorum, the middle, and [mirroring](turning-the-sweep.md) |
| --- | --- | --- |
| two members die | 37 / 67 | 21 / 67 |
| all four die | never | 40 / 71 |
| the datum is cut off with 20 devices | not run | 37 / 71 |
| an even split | 28 | 19 |

The first row has no rival and no turn, so its gain is the bridges'. The second is tight at all only because of the middle. The mine-wide figure is the lease, 62 s, and a margin of 2 to 3 ms.

## Finding the middle

| idea | verdict |
| --- | --- |
| Where two successors meet head on | **Chosen.** They meet 15 s after the loss, with no message of its own. That place is never worse than the worse of the two, and which of those would have won is chance |
| Pass the depth of each branch up to the datum | Not built. It goes against the sweep, at a hop a round, and misjudges loops |
| The deepest relay that half of the votes pass | Not built. Votes take parallel ways along one tunnel |
| Count hops to landmarks again | **Chosen for the rest,** such as a ramp that falls beside a live datum. It is slow: 240 µs became 171, at 309 s |

Two successors that arrive together need not have met head on, as one may be overtaking the other. So a neighbour counts only if it went straight from the lost group to the rival, and each member needs two such neighbours of its own.
A liar could otherwise have the datum brought to a dead end. At first each rival had to have come twelve hops. The second is usually founded 3 s late, so a small loop missed that on both seeds tried. Now their sum counts.

On small frames a map takes about a hundred frames from each device, and seemingly 0.1 to 0.3 mA for checking signatures while it lasts, and one was begun whenever the feeds stopped. A heal also met a move of one side's datum, and took 59 s in place of 45.
A leased mine now makes no map there until some device is too far, and no move is invited while new voters are being heard.
Going by hops alone still moved the datum of a deep mine that had 145 µs, which then had up to 700 for a minute. So that device must also be wide. The move after the fallen ramp was then still under way at 360 s.
At 25% loss a move from the dead feeds cost the lease, and left 18 ms where staying had 290 µs. So a datum at the anchors moves only after a detour.

## A first start with no feed

The map began again with each of some forty first groups, and was done at 79 s. A dozen heirs were then founded at once, and all asked for pledges on their parent's quorum. The winner had a margin of 18 ms, and the mine was tight at 153 s.
With one map for all first groups, and heirs that poll unless their parent had asked, it took 105 s.

A vein with four neighbours, four channels and 18% loss moved its datums without end, on maps of its fragments. Such parts now wait for a quorum. Three seeds of twelve still get no time, as two of six did before.

## Dozens of groups

A line of 400 devices and 40 vehicles was cut into 31 pieces for 100 s. It was one group 38 s after the heal before this work, and 41 to 55 s on its variants. After 80 s of 70% loss, about a hundred groups were one in 30 s.
So the guess that groups are founded faster than they merge was wrong, where the air is not starved. Such a storm still leaves a margin of 20 to 30 ms, and takes two minutes or more.

In a loop that healed from twelve cuts, the winner was chosen with no regard to its place. A successor now states its parent's reach plus its own distance, so the part nearest the old datum wins, as it did on all six seeds traced.
Three seeds of twenty still had 25 ms (S161). Voters went back to the old group on lines that they had kept for 50 s. Those still asked for pledges, which ended in the cone of holdover.
No voter now pledges on lines with under 20 s of their notice left, and all twenty pass. The fear was that slow radios would lose votes by it. Four seeds of `slow-radio.toml`, for 1,200 s, gave the same figures with and without it.

## A member on another time

A random mine took 132 s, and 48 ms, to replace its datum. One member's counter had stepped by 230 ms, and another died. A successor was founded in 9 s, but the first member's flag then lapsed, three gave news again, and everybody went back.
Intervals rested on the dead one, as the stepped one was trimmed. A datum with one silent member, and another that is over 10 ms from the rest, is now given up. That seed took 70 s.

| 13 devices, with that fault scripted | group interval 20 to 40 s later, p90 | mine-wide tight again |
| --- | --- | --- |
| before | 54 to 281 µs | in 80 s |
| such a datum counts as dead | 7 to 9 µs | in about 125 s on seven seeds of nine. Its members stopped drawing lines, so the successor's measured them ever worse |
| **it is left, but its lines go on** | 9 to 19 µs | in 80 s |

## Under load

These are of one seed that nothing was tuned on, with stamps, and with the narrower beacons and the new sharing of the air. Each run was ended soon after it was tight, and the rockburst came at 140 s.

| scenario | 0.4 | now |
| --- | --- | --- |
| `district-accident` | 56 / 68 | 27 / 68 |
| `district-datum-lost`; `-small-side` | never | 29 / 68; 27 / 71 |
| `district-heal`: its split, group only; its heal | 58; 69 | 17; 32 |
| `district-part-blackout` | 43 | 22 |
| `district-blackout`; `-blackout-no-feed` | 95 / 95; 78 / an hour | 37 / 78; 28 / 82 |
| `district-cold-start`; `-cold-start-no-feed` | 85; 117 | 73; 116 |
| `rockburst-district` | 176, group | 52 / 68 |
| `district-one-ramp`: tight mine-wide in two minutes | 27% of stamps | 86% of answers |

At `c538c090`, three new seeds met the goal of every row but one, even if a single later round that is under 99% counts against it. The rockburst's group intervals took 72, 53 and 97 s, where 60 is wanted. They were first tight at 30, 50 and 64 s.
Two things hold it back.

- **There is no slack.** While the falls stand, the p99 is about 180 µs, so a stall of two seconds passes 200. On the first seed, five single rounds had 14 to 45 devices over that, with a p99 of 203 to 227 µs, and each began the count again.
- **Successors merge slowly among the aftershocks' stamps.** On the third seed, two shared the main part of the mine until 44 s, with 240 devices behind a front that stood for 5 s or more. The winner's sweep then took 15 s. Why the front stood was not traced.

After the heal, 99% were in one group within 25 s. Single vehicles go on being without one for a few rounds now and then.

## Rules that were tried without

| rule | without it |
| --- | --- |
| No thin datum is founded again that gave way to a worse placed heir | The same p99 on each of twenty seeds of `datum_stays_put.toml`, for which it was made. Removed |
| A thin datum on small frames keeps the long lease | Those seeds were at most 210 µs, against 211. Seed 157 once had 8,093. Removed, which cures [S46](../bugs/service/s46-slow-narrowing-at-default-ratings.md) |
| On small frames, a sooner end of a margin is not told in its last 5 s | 67 s against 68, on one seed. Removed, as lines are now fast enough for it |

## Not cured

- **When the feeds stop,** intervals cover true time until lines stop admitting an anchor: 30 s, and a median of 326 µs. A device that is cut off may hold those lines and a feed, so they cannot be taken back.
  Bounds grew by 6 µs a second while the anchors still told theirs, and by 10 afterwards, so they now go on telling them. The median then peaked 140 µs above calm, against 235.
- **Feeds 100 hops from the workings** give a time at 78 s, and a p99 of 420 µs. An anchored interval must hold true time, so no place for the datum would narrow it.
- **A successor behind a poor crossing.** Two dead members leave a gap with few links. On one seed of two of a rockburst, everything beyond it was 100 µs wider for as long as it ran. A bad link there is the likely cause. Datums are placed by hops, not by width.
- **A short loop (S160).** The two sides give their datum up as much as 5 s apart, and the first successor crosses 30 hops in little more. Two seeds of four then have no meeting in the middle. With a faster sweep, four seeds of twenty fail.

[groups-under-heavy-loss.md](groups-under-heavy-loss.md) has the deep mine at 25% loss, and fewer votes.
