# The figures of 0.7

Far more stamps get clear of a fall in time than in 0.6, but the time recovers no sooner, stamps wait longer while the mine regroups, and a large mine draws 5% more current.

**Status:** A measurement of its day.

`241ade16`, which is 0.6, and `44134608` were run alternately, three times each, on an otherwise idle AMD EPYC machine of 32 cores. The seeds were 41031, 41032 and 41033, and each cell gives them in that order. Both read the same scenario files. [The manual](../../docs/performance.md) gives the worst of each cell.

## Records, simulated

Each ran as `meshtime-lab sim SCENARIO --seed N --set duration_s=LENGTH`, twelve side by side. 0.6's checker excused most late stamps as over capacity, so the column of late stamps adds those to its count. 0.7's excused none.

| scenario, and length in s | clear in 60 s, %: 0.6 | 0.7 | late: 0.6 | 0.7 |
| --- | --- | --- | --- | --- |
| `district-accident`, 420 | 98.9, 99.9, 85.0 | 99.98, 99.8, 100 | 66, 0, 920 | 0, 0, 0 |
| `buried-gateway`, 270 | 97.5, 98.9, 99.9 | 100, 99.5, 100 | 45, 0, 1 | 0, 0, 0 |
| `early-rockburst`, 290 | 59, 58, 53 | 99.95, 99.8, 99.9 | 7,035, 7,346, 8,356 | 8, 28, 24 |
| `rockburst-district`, 720 | 76, 75, 71 | 98.2, 99.3, 99.9 | 7,801, 8,088, 9,334 | 595, 213, 32 |
| `aftershocks`, 300 | 24, 15, 14 | 95, 84, 99.6 | 6,653, 7,053, 7,200 | 419, 1,070, 40 |
| `busy-road`, 210 | 45, 36, 42 | 53, 42, 51 | 1,979, 2,075, 2,044 | 1,516, 1,808, 1,743 |
| `dense-level`, 480 | 83, 63, 63 | 100, 100, 100 | 5,292, 7,196, 7,953 | 1,671, 2,156, 1,219 |

The dense level's share is of stamps from 240 s on, so its late ones are from before then. One more was `stuck` on seed 41032. No run of either commit broke any other promise.

| | 0.6 | 0.7 |
| --- | --- | --- |
| `aftershocks`: issued, % | 99.7, 99.0, 100 | 99.97, 99.7, 100 |
| its wait in the bursts, s | 15, over 1% unissued, 6.1 | 4.4, 17, 4.4 |
| `busy-road`: issued, % | 98.6, 92.2, 95.9 | 99.9, 95.9, 100 |
| `early-rockburst`: wait in the bursts, s | 5.6, 6.5, 6.4 | 4.2, 4.8, 4.4 |
| `rockburst-district`: the same | 5.7, 8.1, 7.2 | 5.3, 5.0, 4.0 |
| `dense-level`: witnessed, % | 86, 72, 74 | 100, 99.95, 100 |

## What got worse, or no better

None of these was traced.

| | 0.6 | 0.7 |
| --- | --- | --- |
| wait for a stamp over the run, s: `district-blackout` | 0.92, 1.36, 0.93 | 2.62, 2.47, 1.60 |
| the same with no feed | 1.04, 1.29, 1.05 | 2.36, 2.43, 1.69 |
| `district-datum-lost` | 0.72, 0.76, 0.65 | 1.13, 1.07, 1.10 |
| `district-accident`, outside its burst | 0.66, 0.76, 0.84 | 0.97, 1.09, 1.13 |
| `working-district`, 690 s: wait in calm, s | 0.60, 0.62, 0.61 | 0.61, 0.61, 0.66 |
| the same in the blast | 2.1, 1.9, 2.5 | 2.9, 2.1, 2.2 |
| its half-width, µs | 135, 135, 134 | 134, 134, 134 |
| its median current, mA | 0.828, 0.834, 0.832 | 0.836, 0.839, 0.839 |
| its 99th percentile | 1.87, 2.24, 2.18 | 2.14, 2.03, 2.19 |
| `dense-level`: half-width, µs | 88, 90, 90 | 96, 91, 88 |
| processor seconds to simulate the working district | 490, 469, 456 | 495, 507, 484 |
| the same for all twelve, as the host counted | 4,051, 3,956, 3,921 | 4,183, 4,164, 4,014 |

So the simulator takes about 5% more processor time on these mines, where the goal was half on the largest.

## Recovery, simulated

These are seconds to the first round of `timeline.csv` from which 99% of all devices stay tight for 60 s. A dash means that no such minute ended within the run. The datum's loss ran for 410 s, the heal for 480, and the blackouts for 450 and 440.

| after | 0.6 | 0.7 |
| --- | --- | --- |
| an accident, in the group | 18, -, 17 | 15, 33, 21 |
| the loss of the datum, in the group | 36, 46, 37 | 38, 27, 46 |
| the same, mine-wide | 71, 74, 71 | 71, 70, 73 |
| a cut heals | 42, 35, 28 | 35, 30, 32 |
| a blackout, in the group | 43, -, 86 | 44, 35, 48 |
| the same, mine-wide | 78, -, 86 | 78, 77, 76 |
| the same, until anchored | 101, -, - | 101, 101, 101 |
| a blackout with no feed, in the group | 29, 32, 31 | 32, 30, 31 |
| the same, mine-wide | 81, 86, 82 | 81, 86, 82 |
| the falls of `rockburst-district`, in the group | 217, 48, 65 | 64, 52, 43 |
| their heal, mine-wide | 37, 22, - | 33, 33, 35 |
| a first start of `working-district`, until 99% are first tight | 48, 60, 57 | 55, 55, 57 |

After the accident, 99% of all devices were never tight mine-wide again, on either commit. That count includes any that the fall cuts off. The side with the quorum was not read out, so the manual keeps that figure of 0.5.

## The working mine, as processes

`working-mine.toml` was cut to 175 s and settled from 115, with the feeds lost at 100 s and the blast at 155. The seeds were 41041 to 41043. No run broke a promise, and every stamp was issued. In their first minute, devices of both commits were up to 9 s behind.

| | 0.6 | 0.7 |
| --- | --- | --- |
| half-width, µs | 224, 217, 206 | 232, 216, 199 |
| the same in the group | 146, 144, 142 | 148, 140, 142 |
| until 99% are tight, s | 60, 62, 65 | 65, 60, 65 |
| wait for a stamp, s | 1.33, 1.28, 1.35 | 1.29, 1.37, 1.28 |
| the same in the blast | 2.60, 2.45, 2.44 | 2.42, 2.36, 2.48 |
| wait to reach an archive, s | 18.8, 18.9, 18.2 | 17.1, 16.4, 17.3 |
| median current, mA | 0.791, 0.797, 0.795 | 0.833, 0.830, 0.830 |
| its 99th percentile | 1.81, 1.76, 1.77 | 1.87, 1.91, 1.83 |
| processor of the median process, % of a core | 0.172, 0.174, 0.177 | 0.186, 0.196, 0.183 |

So the calm wait is no shorter, and the current is 4 to 5% higher on every seed. Both commits are far wider here than in [0.6's runs of 330 s](what-the-fixes-of-0.6-cost.md). The likely cause is that the feeds are lost so soon after the start, but that was not traced. The runs were too short to give the wait to be clear of a fall.

## On mains, as processes

`reference.toml` was cut to 170 s and settled from 120, with the feeds lost at 100 s and the blast at 150. The seeds were 41021 to 41023. The machine's cores waited 500 to 1,300 s in all for their host in each run, so both columns are noisy.

| | `952215d` | `92f2f66b` |
| --- | --- | --- |
| wait in the blast, s | 2.0, 3.6, 5.4 | 17.4, 3.4, 3.1 |
| wait for other stamps, s | 3.4, 1.7, 3.6 | 427 of 12,839 not issued, 3.6, 1.6 |
| their median, ms | 21, 21, 25 | 3,849, 22, 19 |
| half-width, µs | 2,997, 143, 162 | none, 106, 106 |
| until 99% are tight, s | 40, 67, 47 | 54, 39, 61 |
| processor of the median process, % of a core | 0.34, 0.35, 0.36 | 0.43, 0.37, 0.33 |

## Clients, and chrony

| | 0.6 | `92f2f66b` |
| --- | --- | --- |
| a stamp through C, ms | 4.3, 5.2, 3.3 | 9.4, 4.0, 3.7 |
| a thousand through C, ms | 66, 83, 56 | 107, 59, 58 |
| a stamp by the command, ms | 19, 19, 15 | 27, 13, 15 |
| a thousand by the command, s | 0.74, 1.28, 1.17 | 1.77, 1.31, 1.18 |
| stated half-width at hop 14, median, µs | 29, 29, 35 | 34, 36, 38 |
| its 99th percentile | 35, 36, 40 | 40, 44, 44 |
| chrony's beside it | 90, 100, 105 | 101, 91, 97 |

The first run of the new clients was on a disturbed host. At 14 hops 0.7 states about 5 µs more, which was not traced.

## Older figures that left the manual

| | measured |
| --- | --- |
| `one-tunnel.toml` as processes on `952215d`, 0.4 and 0.5: half-width, µs | 75 to 375, 63 to 65, 65 to 66 |
| its wait for a stamp, ms | 40 to 55, 147 to 157, 75 to 86 |
| its processor for each process | 0.5%, 1.0 to 1.1%, 1.0% |
| gaps over 1, 3, 5 and 10 hops from an archive of 0.4, µs | 38, 56, 97, 102 |
| the sweep on 0.6: seeds that break a promise, and that fail otherwise | 31 and 6 of 1,520 |
| `working-mine.toml` as processes on 0.6, from 180 to 330 s: half-width, µs | 141 to 144 |
| `sealed.toml` on 0.6: tight after the heal; half the backlog, and all | 172 s; 37 and 94 minutes |
| `refuge.toml` on 0.6: the same | 48 s; 84% in 115 minutes |

## The sweep on 0.6

Of the 1,520 seeds from 940001, **37 fail, and 31 of those break a promise**. None gave a wrong interval or lost a record. The first 1,212 ran at `e29bba8b`, and the rest at `9f554233`. A seed can fail in several ways.

| kind | seeds | bugs |
| --- | --- | --- |
| `not_clear`, on a slow radio and on a fast one | 24 and 5 | R170, R221 |
| of those, `stuck` | 6 | R220 |
| `no_time` | 2 | S22, S982 |
| `forecast` | 1 | since fixed |
| `not_mended` or `not_issued` | 8 | S22, S982 |

## Figures of 0.5 and single runs that left the manual

The table is of 0.5. Its first two rows are of `working-district.toml`.

| mine | measured | goal |
| --- | --- | --- |
| the same with 25% of frames lost: half-width, and witnessed (0.5) | 257 µs and 89% | 60% |
| the same on four channels (0.5) | 161 µs and 99.99% | 90% |
| [drawn mines](../../docs/sweep.md#working-mines) that are tight in calm, and issue every stamp (0.5) | **58 of 73** | 95% |
| those of them with four channels, six, and more (0.5) | 1 of 8, 6 of 9, and 51 of 56 | |
| drawn mines with stamps that get clear late, and with no time somewhere (0.5) | **27 and 4 of 73** | none |

On 0.6, an alarm crossed 70 hops within 25 s, just after the nearer gateways had failed (`far-alarms.toml`).

In one run of `bench/mirror.py` on 0.5, with 129 real gateways on 8 cores, a mirror took 7,300 stamps a second.

`tests/instruments/long_trace.py`, with `TRACE_S=3600`, records an hour at 6 kHz from a crystal that is 37 ppm fast, rated at 50. Its device is cut off for 310 s, and killed meanwhile. In one run, ObsPy read one trace, and no sample was outside its record's claim, as recorded or made even. The median claim was 63 µs and the widest 25 ms. The median error was 8 µs, and the worst 347 µs.
