# S46: slow narrowing at the default ratings

Found by the sweep's draw of Linux hosts, in 3 of about 1,400 seeds (1078, 2051, 2398). In 2398 a fifth of 11 devices reboot for 10 s. The mine-wide interval goes to 30 ms,
and comes down over five minutes, where promise 7 allows two. Group intervals are 80 us throughout, and no interval is wrong.

The pledges to the lost datum end in the cone of a holdover, which opens at the rated 200 ppm each way. The new group's margin must cover that cone, and closes at about
100 us a second, which is what a slew of 500 ppm leaves at that rating. Seed 2051 has passed since the fix of S44.

## Fix

Partly fixed. Three lines bound their group's time only for the 48 s that they are fresh, so the last 14 s of a 62 s pledge were in that cone. A thin datum gets a lease of 47 s, as one with a missing member does.
Its pledges then end tight, and the successor's lease is exact at once. Seeds 2398 and 1078 pass.

The cost is that such a mine can lose one round of votes, and not two. On 40 seeds of a thin tunnel with 10% loss and large frames, one had 0.2% of holdover, where none had any.

## What is left

The same rule on small frames was built, and undone. It was better on most seeds, but a planned hand-over there can outlast the shorter lease.

| small frames | 62 s | 47 s |
| --- | --- | --- |
| `datum_stays_put.toml`, seeds 81 to 130, p99 over 1 ms | 4 seeds, up to 19 ms | none |
| the same, seed 157, which a test holds to 400 µs | 211 µs | 8,093 µs, for 20 s at each of two hand-overs |
| a tunnel of 1,500 m with four neighbours each, 5% loss, worst p99 of six seeds | 14 ms | 0.7 ms |
| the same at 20% loss | 0.5 ms to no time | 0.5 ms to no time, and one seed broke a promise |

## Test

`Timekeeper.TheSuccessorOfADatumOfThreeIsSoonTightAtTheWidestRating`, `tests/bugs/lab/reboot_at_default_ratings.py`, `Timekeeper.TheSuccessorOfADatumOfThreeIsTightWithinTwoMinutesOnSmallFrames`

Small frames now have the shorter lease too: see [replacing a lost datum](../../time/replacing-a-lost-datum.md#rules-that-were-tried-without).
