# Figures of 0.8

The last checks of the release, with what each missed. [The whole rockburst](where-the-time-goes.md#the-release) is apart.

## The sweep

Of the 2,000 seeds from 4410001, at `affeb8bd`, **35 fail, and 34 of those break a promise**. None gave a wrong interval or lost a record, in 10.9 million answers and 809,971 stamps. 0.7 had 22 of another 1,400, so the rate has not fallen. One seed was traced. The rest were only matched to open bugs, by their kind of failure and their radio.

| seeds | what failed | bug |
| --- | --- | --- |
| 28 | late stamps at 250 kbit/s. On four, the first never got clear, and two had stuck stamps | R170, R220 |
| 4410150, 4411642 | late stamps on a fast radio, beside liars or at 19% loss | R221 |
| 4411159, 4411358 | not mended, on one slow channel | S22 |
| 4410520 | no time for 53 s of calm, under 41% of other traffic | S22 |
| 4410278 | a counter that leapt before the mine's first time was flagged after 86 s | untested |
| 4411620 | no time after a blackout | none: see below |

4411620 has no calendars and no feed, so its blackout needs a new era, with or without its liar, and on 0.7 too. The sweep would have started one, but the checker first blamed the liar for the outage. With a new era the mine has its time again. The checker was left as it is.

## Against the baseline

`one-tunnel.toml` as 161 processes for 130 s, with 50 stamps a second, no events and figures from 90 s. The commits ran in turn on a quiet machine of 32 cores, on seeds 44101 to 44103. No promise broke.

| | `952215d` | `e8a8b129` |
| --- | --- | --- |
| half-width at p99, µs | 82, 651, 563 | 67, 65, 63 |
| wait for a stamp at p99, ms | 32, 46, 44 | **53, 53, 55** |
| until 99% are tight, s | 28, 28, 49 | 28, 26, 27 |
| bytes a second for the time; in all | 457 to 530; 736 to 886 | 233; **918 to 946** |
| processor of the median process, % of a core | 0.33, 0.42, 0.40 | **0.68, 0.77, 0.79** |

## Against 0.7

The same for 100 s, with figures from 70 s, and then `bench/clients.py`. The second column has the pending fixes too.

| | `d00d2e9d` | 0.8 |
| --- | --- | --- |
| half-width at p99, µs | 68, 68, 61 | 67, **111**, 60 |
| wait for a stamp at p99, ms | 53, 48, 47 | 47, 53, 54 |
| processor of the median process, % of a core | 0.67, 0.58, 0.64 | 0.57, 0.81, 0.59 |
| a stamp through C, ms | 4.0, 4.5, 3.9 | 3.7, 3.9, 4.0 |
| `get` through C, ms | 0.4, 0.5, 0.4 | **2.0, 2.0, 1.8** |

## An upgrade under load

The case in `experiments/pending/rolling-upgrade-under-load.patch` upgrades eight daemons of 0.7 in turn, with their mirror and consumer. At `affeb8bd` it ran once in calm and once with faults, and lost or doubled none of 28,105 stamps.

## The fuzzer

`scripts/fuzz` no longer built, and no test had noticed. Clang 14 cannot compile several of the standard's range algorithms, or an aggregate made with parentheses. Rewriting two such places only showed the next, so `experiments/pending/last-fixes.patch` uses clang 19. A minute each of `records`, `sources`, `messages` and `rosters` then found nothing, in 396,000 runs. No target reaches the reading of a gateway's notes, or the code that adds the `journal` lines of `sources`.
