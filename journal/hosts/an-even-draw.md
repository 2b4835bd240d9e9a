# An even draw of voters

Voters are drawn by pivotal sampling along the survey. The rockburst's cut left no side with a quorum under 12.5% of rosters, and now does so under none of 1,000. Liars are no likelier to be seated than before.

## Problem

The 31 lowest tickets are a simple random sample. The rockburst leaves 75% of the mine on one side, which should give it 23.4 seats, but the standard deviation is 2.4 and a quorum is 21. One mine in eight had no mine-wide time in its accident, for a reason fixed on the day it was founded.

## What was built

Devices are joined into ever larger clusters along the survey, smallest first. Each join is a fair toss for the two clusters' leftover shares of a seat, so every cluster gets its share, rounded up or down. A side of a cut is a few clusters.

The seats were always listed in the roster, and no verifier repeats the draw. So no format changed, and a stored roster keeps its voters until `reseat`.

These are the percentages of rosters with no quorum on any side, from `bench_seats`. Each band has up to 100 cuts of one to three falls, and there are 300 rosters, or 1,000 of the twin mine.

| the largest side has | 50-60% | 60-68% | 68-72% | 72-76% | 76-80% | 80-90% | the rockburst's cut |
| --- | --- | --- | --- | --- | --- | --- | --- |
| twin mine, 7,000: at random | 97 | 53 | 34 | 16 | 4.9 | 0.8 | 12.5 |
| no survey, enrolled in no order | 96 | 52 | 32 | 15 | 5.0 | 0.8 | 11.1 |
| no survey, enrolled as dug | 100 | 54 | 8.2 | 1.2 | 0 | 0 | 0 |
| surveyed | 100 | 55 | 7.0 | 0.3 | 0 | 0 | 0 |
| district with a loop, 700: at random | 91 | 53 | 32 | 17 | 6.3 | 0.5 | |
| surveyed | 100 | 59 | 9.2 | 0.3 | 0 | 0 | |
| one tunnel, 161: at random | 89 | 60 | 32 | 16 | 5.0 | 0.8 | |
| surveyed | 100 | 75 | 4.4 | 0.1 | 0 | 0 | |
| dense level: at random | 89 | 59 | 32 | 12 | 1.7 | 0.01 | |
| surveyed | 100 | 75 | 15 | 0.2 | 0 | 0 | |

Evenness cuts both ways. A side with under 21/31 of the mine used to have a quorum by luck, and has lost that. No fair draw can give a side of share s a quorum with certainty unless 31 s is 21 or more.

## The odds of too many liars

Every device is seated with the same chance, 31 / n. Pivotal sampling is strongly Rayleigh, so the number seated from any fixed set is distributed as a sum of independent trials. Among such sums with one mean, the binomial has the heaviest tail from one above the mean (Hoeffding's theorem). So wherever the liars stand, the binomial bounds the chance that more than 9 are seated. We have not proved those two results again. `Draw.GivesEveryDevice*` checks the conclusion for three ways of standing.

| share of liars | at random, of 7,000 | the even draw, at most |
| --- | --- | --- |
| 1 in 100 | 2e-13 | 4e-13 |
| 1 in 20 | 1.5e-6 | 1.6e-6 |
| 1 in 9, the most that a tunnel tolerates | 0.136% | 0.139% |

Faults that lie together, such as a flooded level, can now take little more than their share. Seats whose nominees are dead are filled at random from the living, as before, and the bound is only approximate for that mixture.

The argument needs the clusters to be fixed before the tosses are known. **Devices have a say in the survey**: a liar can leave out its own links. With public tickets, it could try subsets until it won its stratum. So the tosses are salted with the head of the last survey, which holds the authority's signature.

## Options

Only the chosen one was built. The rest is arithmetic.

| option | outcome |
| --- | --- |
| The lowest ticket in each of 31 strata | The first plan. Liars can steer it, as above. In a mine of 40, some strata have one device and some two, so chances differ twofold |
| Every (n / 31)-th device along an order, from one random start | The most even. But liars at even steps are seated all together, with a chance equal to their share: 11%, against 0.14% |
| The most even 31 of the 62 lowest tickets | Whoever steers the choice gets every liar among 62 |
| Subtrees of a breadth-first tree | With four neighbours each way, a tunnel is four separate branches |
| Keep each voter that is alone in its stratum | Fewer seats move, but each survey lets liars crowd out sound voters and keep their own |
| A survey in the founding list | A mine is founded on a few devices, and surveyed later |

## Cost

- A census found the 31 lowest tickets, which no longer says who should sit. Devices cannot afford the draw, so the call names the nominees, in up to 62 more bytes. A device keeps up to 93 answers, where it kept 62.
- After each survey, `reseat` moves nearly every seat, one round of votes at a time. `roster show` asks for that only after the first, or if the mine has changed too. Enrolling or revoking one device moves few seats.
- Each `reseat` after a survey is a new chance of a bad draw. The old draw was one chance for the mine's life.
