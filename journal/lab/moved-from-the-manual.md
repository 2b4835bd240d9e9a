# Figures moved from the manual

These are the full tables of 0.5 to 0.7, and of single runs, which the manual now only sums up.

**Status:** A measurement of its day.

[Performance](../../docs/performance.md) has the method and today's figures. Misses are in bold.

## A working mine

`working-mine.toml` has 4,100 battery devices on 802.15.4, 40 hops deep, which stamp 200 events a second. These are ranges of three runs of 0.7 as processes, at speed 1 on 32 cores. Each was cut to 175 s and measured from 115, with the feeds lost at 100 s and the blast at 155. No promise was broken.

| | measured | goal |
| --- | --- | --- |
| half-width in the mine's second and third minutes | 199 to **232 µs** | 200 |
| the same within the group | 140 to 148 µs | |
| from switching on until 99% are tight | 60 to 65 s | |
| stamps issued | all | all |
| wait for a stamp in calm | **1.3 to 1.4 s** | 0.8 |
| the same in the blast | 2.4 to 2.5 s | 3 |
| wait to reach an archive | 16 to 17 s | |
| current of the median device, and the 99th percentile | **0.83** and 1.8 to 1.9 mA | 0.79 and 2 |
| processor of the median process, as a share of a core | 0.18 to 0.20% | 0.45 |

## On mains

`reference.toml` ran as 4,100 processes of 0.7 (`92f2f66b`), three times, cut to 170 s, on a host that was short of processor time. Two runs had a half-width of 106 µs. Their median stamp waited 19 to 22 ms, and the 99th percentile **1.6 to 3.6 s**. The third fell behind, and left **3.3% of stamps unissued**. None broke a promise.

## Other mines

A stamp is *witnessed* once it is in an archive with two receipts. Shares are of those that take under 120 s. These are of 0.7.

| mine | measured | goal |
| --- | --- | --- |
| `working-district.toml`: half-width, and witnessed | 134 µs and all | 200 and 99% |
| its stamp wait, in calm and in a blast | **0.66** and 2.9 s | 0.6 and 3 |
| its current, median and 99th percentile | 0.84 and **2.2 mA** | 0.9 and 2.1 |
| `dense-level.toml`: half-width, and witnessed | 96 µs and 99.95% | 120 and 90% |

[Drawn mines](../../docs/sweep.md#working-mines) were last run on 0.5, where **58 of 73** served, against a goal of 95%. Most of the rest had six channels or fewer. Simulating 690 s of the district's 715 devices takes 8.5 processor minutes.

## Cuts of six hours, on 0.7

[Long cuts](../../docs/long-cuts.md) says how long the disks last, and how the half-width grows. These are simulated at `92f2f66b`, on one seed each, with the scenarios in `experiments/long-cuts`. Each cut lasted six hours, and left its part no gateway.

| | `sealed.toml`: 40 of 66 devices | `refuge.toml`: 12, of which one stamps ten times a second |
| --- | --- | --- |
| tight mine-wide after the heal | 109 s | 33 s |
| the backlog is archived after the heal; the goal is 45 minutes | half in 30 minutes, and **all in 86** | **96% in 115 minutes** |
| the slowest new alarm meanwhile | 5 s | 3 s |
| current during the cut | 1.3 to 1.6 mA (0.6) | 4.3 mA on the busy device |

The refuge is a **known miss** of promise 4: its backlog stays exposed while it drains, far past the promised 60 s. In `sealed.toml` no stamp was late getting clear.

## Recovery

These are seconds until 99% of devices are tight again and stay so for a minute, in the `district-*.toml` scenarios, on 0.7 unless marked.

| after | group interval | mine-wide | goals |
| --- | --- | --- | --- |
| an accident | 33 | 68 (0.5) | 35 and 75 |
| the loss of the datum | 46 | **73** | 60 and 25 |
| a cut heals | | **35** | 30 |
| a blackout | 48 | **78**, and 101 until anchored | 55 and 70 |
| a blackout with no feed | 32 | **86** | 55 and 70 |
| a first start | | 57 | 90 |
| the same with no feed (0.6) | | 107 | 110 |
| the falls of `rockburst-district.toml`, and their heal | **64** | 35 | 60 and 60 |

## Nearby stamps

This is the half-width of [a gap](../../docs/pairs.md) of under 0.1 s, in µs, about 30 hops from the datum, over two seeds. It is of 0.5. A longer gap adds the rated offset of itself.

| hops between the sensors | 1 | 3 | 5 | 10 |
| --- | --- | --- | --- | --- |
| in a blast | 16 | 22 | 31 | 50 |
| just after a collapse | 15 | 23 | 32 | 53 |

## Archives

`bench/archive_scale.py` makes archives that span 90 days. These are real processor seconds, the worst of three runs, on files that had lately been read. The seed was also used for profiling.

| stamps | 0.7 million (0.6) | 22 million (0.5) | goal |
| --- | --- | --- | --- |
| fetch one record | 0.07 | 0.04 | 0.2 |
| `trace` | 0.48 | 0.82 | 3 |
| `timeline` of 10 s | 2.0 | 1.6 | 3 |
| `bundle` of the same | 5.0 | 4.9 | 20 |
| `seal`, with some new: 1% of the larger | 1.1 | 4.2 | 5 |

A question also costs a little for each segment, so `timeline` would pass 3 s at about 240 million stamps. See [keeping archives](../../docs/archive.md).

## Clients and hosts

These are ranges of the medians of three runs of `bench/clients.py` on 0.7 (`92f2f66b`), with five daemons on loopback. The command's batch also syncs 2,000 files.

| | C | Python | command |
| --- | --- | --- | --- |
| read the time | | 1.8 to 4.0 µs | 7 to 12 ms |
| one stamp | 3.7 to 9.4 ms | 3.6 to 8.8 ms | 13 to 27 ms |
| 1,000 stamps | 58 to 107 ms | 67 to 135 ms | 1.2 to 1.8 s |

These are three runs of `bench/beside_chrony.py --settle-s 80 --seconds 30` at the same commit, with real daemons of both.

| | meshtime | chrony 4.3 |
| --- | --- | --- |
| stated half-width at hop 14, µs | 40 to 44 | 91 to 101 |
| bytes a second of an idle host | 340 to 409 | 206 to 212 |
| its processor, as a share of a core | 0.20 to 0.25% | 0.02 to 0.03% |

## Instruments

These are from one busy AMD EPYC host, whose daemons share a crystal. The digitizer and the timers are emulated, and no real one has been tried.

| call, by `bench_instruments` | C | Python |
| --- | --- | --- |
| `span_of`, on the raw clock and on a steered one | 0.3 and 4 µs | 5 and 7 µs |
| `tie`, which asks the daemon | 23 to 57 µs | 32 to 73 µs |
| a sample's answer, among 10 ties and among 100,000 | 0.2 and 1.1 µs | 2 µs |
| `counter_at` | 0.7 µs | 6 µs |

| a deadline so far ahead, where the present is good to 40 µs | 0.1 s | 0.5 s | 1 s | 2 s | 5 s | 59 s |
| --- | --- | --- | --- | --- | --- | --- |
| half-width, the worst of 20 | 47 µs | 54 µs | 0.3 ms | 0.9 ms | 3.5 ms | 40 ms |

`tests/instruments/shots.py`, with `SHOTS=100`, fires four controllers along 600 m of the lab's tunnel, each armed 0.4 s ahead. In the worst of three seeds they were foreseen within 358 µs, proven afterwards within 62 µs, and truly at most 35 µs apart.

`tests/instruments/long_trace.py`, with `TRACE_S=3600`, checks every sample of an hour against its record's claim, through a cut and a crash.

## Planning

The model is fitted to the simulator, for 802.15.4 on sixteen channels with 5% of frames lost, in calm and with no vehicles. **No real radio has been tried.** These are 20 drawn mines of 49 to 129 devices, on which it was not fitted:

    bench/planning.py out --first 1001

| figure | predicted over simulated | within 20% |
| --- | --- | --- |
| half-width, p99 | 0.93 to 1.10 | 20 |
| current of the median device | 0.95 to 1.14 | 20 |
| current at p99, which `--years` is about | 0.75 to 1.32 | **16** |

So simulate a plan before you buy it, above all in rooms and pillars, where the width may be over 20% more. Where devices hear only two others on each side, widths vary threefold with the luck of the links, and `plan` never places them so. [The journal](../lab/planning.md) has the model.

## The time that a plan takes, by its devices

One of 7,759 took 2 s.

## A cut of four days

`four-days.toml` seals half of 16 devices for a true 96 hours (0.8, at `1d4d1ea7`, one seed). All 357,461 stamps were issued with three copies and archived, and no interval was wrong. The backlog of 156,000 took **112 minutes**, and [the alarms that had waited, and the time, were late](../../docs/known-issues.md#seen-but-not-yet-tested).

## Real daemons after a blackout

Five real daemons with emulated calendar chips are tight 219 to 226 s after a blackout with no feed, against a goal of 240 (three runs at `109eceed`). The host's boot comes on top, and [other hosts miss the goal](../../docs/bound.md#limits).

## Late stamps

On 0.7, `district-accident.toml` and `buried-gateway.toml` had none, and `early-rockburst.toml` had **28**. A stamp in a burst waited **4.8 s** in `early-rockburst`, **5.3** in `rockburst-district` and **17** in `aftershocks`, against a goal of 3. The last issued **99.7%**, against 99.9. [Each run of 0.7](figures-of-0.7.md) is at `44134608`.

## The working district on 0.8

These are seeds 48101 to 48103, none tuned on, simulated at `aca91e4f`. Every stamp was issued, and was clear of a fall within 23 s.

| | each seed |
| --- | --- |
| half-width, µs | 134, 137, 134 |
| wait in calm, s | **0.61**, 0.58, **0.64** |
| wait in the blast, s | 2.0, 2.1, 2.2 |
| current of the median device, mA | 0.84, 0.83, 0.83 |
| the same at the 99th percentile | 2.00, 1.92, **2.13** |

## Capacity

These are for sleeping radios, and simulated.

| what | about | goal |
| --- | --- | --- |
| stamps a second that a gateway takes, on 16, 4 and 1 channels (0.7) | 49, **18** and 9.8 | 45, 20 and 8 |
| the same at a crowded junction on few channels (0.5) | 2 | |
| stamps issued where devices hear twenty others, on four to six channels (0.5) | 1 a second for each 15 to 25 devices | |
| devices that one gateway can clear for a blast (0.5) | 400; 200 in one tunnel; 80 on one channel | |

## Writes to flash

On ext4, less its own journal, an idle daemon writes 84 to 114 MB a day (`bench/flash.py 240 1 1`, on 0.4 or earlier). Stamps 2 s apart cost their issuer 53 KB each, and each device that keeps them up to 49 KB.

## The sweep

On [0.6](figures-of-0.7.md#the-sweep-on-06), **37 of 1,520 seeds failed, and 31 of those broke a promise**, nearly all by late stamps. None gave a wrong interval or lost a record.

## The bridge, and miniSEED

At the bridge's pace, a quiet mine's backlog of 4,000 readings took 150 s. An hour from a crystal that was 37 ppm fast, read by ObsPy at the nominal rate, ended 133 ms out.
