# Figures of earlier versions

These are the figures of 0.1 to 0.4, kept to compare against.

**Status:** A measurement of its day.

The manual once showed these side by side, from four versions, and a reader could not tell which still held. They are kept here to compare against. Misses are in bold.

## What 0.4's fixes cost

`working-district.toml`, on seeds 701, 702 and 703, with 0.3 (`6d3272b`) and 0.4 (`b2ffac1`). No stamp was lost or left unissued, and there was no holdover.

| figure | 0.3 | 0.4 |
| --- | --- | --- |
| half-width, p99, µs | 164, 162, **none for over 1%** | 154, 146, 143 |
| cold start, until 99% are tight, s | 89, 107, 117 | 76, 83, 70 |
| stamp wait, p99, ms | 858, 824, 912 | 976, 930, 989 |
| the same in the blast, s | 7.0, 3.9, 7.1 | 2.8, 2.4, 2.6 |
| stamps in an archive within 120 s | 82%, 81%, 77% | 76%, 70%, 62% |
| delay to an archive, p99, s | 344, 251, 412 | 361, 388, 318 |
| bytes that a device sends, a second | 420, 436, 419 | 450, 468, 439 |
| current, median, mA | 0.90, 0.92, 0.90 | 0.95, 0.96, 0.94 |

Records reach an archive later because far copies go first where the air cannot carry both.

On mains, in `gateways.toml` (seed 701, `9ee8414`), 0.2% of the stamps that did not meet the cables' outage took over 120 s to reach an archive. One device, which stamps 11 times a second, still had 1,544 stamps from the outage 600 s after its end.

## The main job

In `working-mine.toml`, 4,100 devices on batteries, 40 hops deep, stamp 200 events a second and send them to 37 gateways. The surface link drops, and a blast is fired.
The radio is 802.15.4 on 16 channels, with fades, interference and switching times. Each figure is the worst of seeds 601 to 603, at commit `c81e921`.

| figure | measured | required; aim |
| --- | --- | --- |
| half-width, p99, where the limit is 62 | 176 µs | 200; 120 |
| time frames of a device, a second | 1.97 | 2 |
| holdover | none | none |
| cold start, until 99% are tight; until all are | 131 s; **not within the run** | 180; 300 |
| stamp wait, p99 | **1.3 s** | 0.6; 0.35 |
| the same in the blast | **7.3 s** | 3; 2 |
| stamps in an archive within 120 s | **72%** | 97 |
| the blast's, within 600 s | 100% | 99 |
| current, median | 0.89 mA, which is 2.4 years on a D cell | 0.9; 0.54 |
| current, p99 | **2.4 mA** | 2.1; 1.5 |

Of the median current, listening takes 0.51 mA, sending 0.23, the base 0.10, cryptography 0.03 and other work 0.02 (seed 601).
An nRF52840 that keeps its fast timer running has a base of 0.65 mA and listens at 6.3. With those, the median device of `working-district.toml` draws 1.65 mA, and lasts 1.3 years.

## Other tunnels

`working-district.toml` is a part of that mine, at the same load. These are of two seeds each, on builds of 0.4 from before its last changes to radios with few channels.
Where `mine.range_m` is set, `radio.interference_m` is 1.5 times it. Holdover was under 0.02% in all.

| with `--set` | half-width, p99, µs | times the limit | required |
| --- | --- | --- | --- |
| `mine.range_m=245`: 16 neighbours | 133, 146 | | 150 µs |
| `mine.range_m=95`: 6 neighbours | 219, 232 | 2.5, **2.6** | 2.5 times |
| `mine.range_m=65`: 4 neighbours | 1,510, 1,945 | 2.2, 1.9 | 3 times |
| `radio.loss=0.25` | 371, 385 | 6.3, 6.5 | 500 µs |
| `radio.channels=4` | 200, **214** | 3.4, 3.6 | 200 µs |

## One channel

The same mine with no gateways, at the same commit. `field.toml` has 802.15.4 and batteries, and is the worse of seeds 601 and 602. `reference.toml` has a 1 Mbit/s radio on mains, and is of seed 601.
Version 0.2's figures are the worst of seeds 401 to 403.

| figure | `field.toml` | in 0.2 | required | `reference.toml` | in 0.2 | required |
| --- | --- | --- | --- | --- | --- | --- |
| half-width, p99 | **166 µs** | 152 | 155 | 102 µs | 106 | 106 |
| worst device | 180 µs | 167 | | 110 µs | 116 | 200 |
| cold start, until 99% are tight | 166 s | 72 | 180 | 70 s | 22 | 75 |
| time frames of a device, a second | 1.88 | 1.79 | 2 | 1.78 | 1.77 | 2 |
| stamp wait, p99 | **1.9 s** | 0.63 | 1.2 | **90 ms** | 36 | 35 |
| the same in the blast | **14 s** | 5.5 | 5.5 | **1.5 s** | 0.88 | 0.4 |
| current, median; p99 | 0.80 mA; 1.9 | 0.99; 2.2 | 1.0 | | | |

| smaller mines, on seed 501 at commit `a5dfc44` | half-width, p99 | required |
| --- | --- | --- |
| `field-tunnel.toml`, at 0.84 mA | 93 µs | 200 |
| `one-tunnel.toml` | 59 µs | 115 |
| `like-chrony.toml`. chrony, with a master, states 123 on a like chain | 59 µs | 60 |
| `wide-links.toml` | 1.0 times the limit | 1.5 |
| `slow-radio.toml` | 4.9 times the limit, and **up to 5.9** on other seeds | 5 |

## What the half-width is made of

Each row takes one more cause out of the world, and gives the fall in the p99 group half-width of `reference.toml`, with no events, on seed 401 in version 0.2.
The order matters: without shocks, the best of several samples removes most of the jitter.

| cause | µs |
| --- | --- |
| queueing behind other traffic and stamps | 7 |
| lost frames | 5 |
| shocks that might have happened | 17 |
| wander | 4 |
| jitter | 9 |
| link bias along the route, and the doubt about rates that it brings | 41 |
| the rest: flight (15), ticks, the floor's margin and the datum | 21 |
| all | 104 |

With `bias_us` at 0.5, 5 and 20 in place of 2, it is 69, 168 and 472 µs. Each run's `report.html` splits the same half-width by where it arises.

![Half-width against depth, and against link bias](half-width.png)

## Under faults

`meshtime-lab accept` judges each run. The first three are the whole mine, on seed 601 at commit `c81e921`. The rest are of seed 501 at `a5dfc44`.

| scenario | result | required |
| --- | --- | --- |
| `working-accident` | holdover **0.003%**, and **1.5%** on seed 501; 99% group tight after **153 s**, and the quorum's side tight after **122 s**; the far side **did not become one group** | none; 30 s; 90 s; 30 s |
| `working-blackout` | 99% tight **294 s** after the heal, and **299 s** after the power returns, or later on seed 501; **718 stamps not issued** | 60 s; 90 s; none |
| `field-accident` | group half-width 158 µs; no holdover; each side has its own group after **155 s**; **40 stamps not issued** | 200 µs; 30 s; none |
| `refound`, `hush`, `split`, `bend-anchored` | 57, 59, 58 and 108 µs; no holdover | 200 µs; 1% |
| `refound-field` | **593 µs** while the liar is replaced | 200 µs |
| `rolling-upgrade` | p99 112 µs; the widest answer is **2.5 times** the usual | 1.5 |
| `upkeep` | holdover 0.06%; the widest answer is **27 ms**; a restarted device is tight after **97 s** | 1%; 5 ms; 60 s |
| `restarts` | a restarted device is tight after **55 s**; **70 stamps not issued** | 30 s; none |
| `blackouts`, `lost-half` | every goal is met | |
| `no-calendars` | every goal for recovery is met; **2.1 time frames a second**, and **one stamp not issued** | 2; none |
| `rock-fall` | every goal is met; the falls destroy all copies of 2 stamps | |

## Earlier versions as processes

This version has not been timed in this way.

161 processes, timed alternately on an otherwise idle 32-core AMD EPYC virtual machine, with a new seed for each run. The command is `meshtime-lab run scenarios/one-tunnel.toml --set 'event=[]'
--set duration_s=100 --set settle_s=60 --set load.stamps_per_s=N`, for an idle and a loaded mine side by side. Each cell is the median and, in brackets, the worst, of three runs, or six for 0.2.0.

| figure | the baseline, `952215d` | 0.1.0, `9a68b27` | 0.2.0 |
| --- | --- | --- | --- |
| idle: half-width, p99, µs | 158 (870) | 131 (172) | 59 (86) |
| idle: CPU of a process, % of a core | 0.27 (0.29) | 0.26 (0.29) | 0.14 (**0.22**) |
| idle: private memory, MB | 0.70 | 1.33 | 1.59 (1.65) |
| idle: time bytes a second | 533 (573) | 590 (590) | 226 (329) |
| idle: 99% tight after, s | 30 (49) | 20 (24) | 26 (28) |
| 100 stamps a second: half-width, p99, µs | 288 (450) | 130 (130) | 77 (110) |
| the same: stamp wait, p99, ms | 66 (73) | 58 (60) | 61 (74) |
| the same: CPU of a process, % of a core | 0.49 (0.52) | 0.44 (0.47) | **0.75** (0.94) |

## Batteries, in 0.2

![Half-width against battery life, in field-tunnel.toml with no stamps](battery.png)

## The whole mine as processes, in 0.2

All of `scenarios/field.toml` at speed 1, at commit `1ac509c` of version 0.2: 4,100 processes on three AMD EPYC virtual machines of 8 cores, with
`meshtime-lab run scenarios/field.toml --out share --hosts hosts.txt --host NAME` on each. Radio timestamps are emulated. The machines' traffic passes
through tunnels with a round trip of about 1 ms.

| figure | result |
| --- | --- |
| answers and stamps checked; promises broken | 1,865,500 and 182,987; none |
| half-width, p99; the physical limit | 198 us; 61 us |
| worst device, which is a vehicle | 613 us |
| 99% of devices tight after | 113 s |
| holdover with a quorum in reach | 0.005% of answers |
| stamps from `settle_s` on; not issued; not recovered | 123,116; 1, on a vehicle; 0 |
| stamp wait, p50 and p99; p99 in the blast | 250 ms and 1.7 s; 6.4 s |
| time frames and their bytes, per device per second | 1.79 and 181 |
| current, median and p99 | 1.10 and 2.35 mA |
| CPU per process, median and greatest | 0.26% and 1.7% of a core |
| private memory, median and greatest | 2.1 and 3.0 MB |
| `handed_over_late_us`; `misjudged_share` | 719; 0.14% |

## Beside chrony

`bench/beside_chrony.py` runs meshtime and chrony 4.3, as root, on one chain of network namespaces. These are the p99 half-widths that each states
14 hops from true time, on a 32-core virtual machine.

| options | meshtime | chrony | meshtime's traffic and CPU on one host | chrony's |
| --- | --- | --- | --- | --- |
| none | 52 us | 186 us | 374 bytes a second, 0.11% | 206 bytes a second, 0.03% |
| `--reach 2 --tolerated-faults 1`, which outvotes a liar | 93 us | 194 us | 942 bytes a second, 0.14% | |

On a busy machine chrony states less, and meshtime's share of it rises to 0.47 and 0.85.

## The client's calls

These are medians on a busy 32-core Xeon virtual machine, with five daemons on loopback.

| call | C | Python | `meshtime` |
| --- | --- | --- | --- |
| `now`, and reading its interval | 68 ns | 1.2 us | 9 ms |
| `capture` | 51 ns | 0.8 us | 9 ms |
| one stamp | 1.4 ms | 1.5 ms | 17 ms |
| 1,000 stamps in a batch | 44 ms | 54 ms | 770 ms, writing 1,000 files durably |
| `get` | 0.1 ms | 0.3 ms | 14 ms |
| `verify`, `wait`, `status`, `neighbours`, `metrics` | | | 9 to 11 ms |

The command is too slow to catch a trigger, so capture from a program. To measure them:

```sh
ninja -C build all bench_now bench_calls
build/bench/bench_now
PYTHONPATH=python python3 bench/clients.py
```

## An inquiry

By `python3 bench/inquiry.py FOLDER 8`, against the lab's true times, on a 32-core Xeon virtual machine.

| what | figure |
| --- | --- |
| stamps of `field-tunnel.toml` that trace, with three devices buried | all 1,410 tried; the traced bound is twice as wide as the stated one at the median |
| pairs of `six-hours-small.toml` within 10 s that are ordered | 77.3%, and 97.5% after `reconcile`; none wrongly |
| the same, within 1 s | 61.9%, and 79.9% |
| `audit`, on stamps that are each alone in their entry | 81,000 to 92,000 a second on 32 threads, in 30 MB |
| CPU to audit a stamp | 350 us alone, and 14 us as one of 30 in an entry |

For an honest stamp, `Backdating` is the time that its copies took. These are from `python3 bench/inquiry.py FOLDER 8 backdating`:

| simulated stamps | median | p99 |
| --- | --- | --- |
| `one-tunnel.toml` | 7 ms | 127 ms |
| its blast | 208 ms | 738 ms |
| `field-tunnel.toml`, on a sleeping radio | 156 ms | 1.3 s |
| its blast | 2.5 s | 8.7 s |

## Firmware, in 0.3

`scripts/firmware 3 12 20 27` gives these, for devices with about 8 neighbours in a roster of 4,100. A KB is 1,000 bytes. All but the image's size are of version 0.3;
device 20 now peaks at 413 KB of RAM, and runs 3.8 million instructions a second when idle.

| | measured | goal |
| --- | --- | --- |
| the image, with cryptography and about 15 KB of replay | 689 KB | 400 KB, missed |
| RAM at its peak, with the heap's holes and 14 KB of stack | 317 to 378 KB | 128 KB, missed |
| instructions a second, idle | 2.5 to 2.9 million | 2 million, missed |
| the same in a cold start | 4.3 to 5.5 million | |

| call | a second, idle | mean instructions | most |
| --- | --- | --- | --- |
| `on_frame` | 14 | 49,000 | 1.9 million |
| `on_timer` | 4 | 500,000 | 4.8 million |
| `on_sent` | 2 | 1,000 | 1,000 |
| `on_disk`, in a blast | | 130,000 | 560,000 |
| `stamp`, which a later `on_timer` signs | | 110,000 | 170,000 |
| `answer` | | 34,000 | 34,000 |
| `read_roster` | | 11 million | |

Besides those, a signature takes 0.55 million, a check 1.3 million and a key agreement 2.4 million.

QEMU counts instructions, not cycles. At 64 MHz and one cycle each, which is the best case, a mean call takes 2.1 ms, where the lab's power model charges 0.2 ms.
That adds 0.12 mA to the 0.86 mA that the lab reports for this scenario, so a 19 Ah cell lasts 2.2 years and not 2.5. Set `call_us = 2100` to allow for it.
The model's 8 ms for a signature and 20 ms for a check are about right. A key agreement takes 37 ms, not 20.

## The sweep

No wrong interval or lost record was found in these runs. experiments/open-faults has seeds that failed in 0.3.

| commit | seeds | failed |
| --- | --- | --- |
| `460d57a` | 500 from 33000001 | 6. In each a stamp is not issued. Two of them also do not mend, and 33000235 is slow to hand over |
| `6db2bd0`, `--installed` | 400 from 5000 | none |
| version 0.2, `--beyond` | 200, drawn as they were then | none. For a while a promise was broken in 59 of 87 with two liars side by side, and in 108 of 113 with hard shocks |

## The outside check of 0.4

On one machine, the drill is one of the tests. An independent tester (a model) also recorded clients with a recorder and checker of its own, at commit `9ee8414`, and held the record against 104 promises that were drawn
from the project's goals and these manuals. Every device was a process on one 32-core machine: default daemons in 24 runs, and 40 of the lab's sleepers in two.

| | |
| --- | --- |
| answers; stamps; lookups | 1.6 million; 154,000; 379,000 |
| stops and kills; pauses; cuts; new eras | 938; 117; 66; 26 |
| old or empty disks; stalled disks | 29; 24 |
| wrong intervals, times that fell, assurances that ended early, sound devices flagged | none |
| records lost or changed | none |

It checked 103 of the promises, some only in part, and not the one for 4,000 devices. These were broken:

| promise | what happened | since |
| --- | --- | --- |
| Mesh time is the mean of the oscillators | With no feed, restarts moved the rate by up to 17 ppm | fixed |
| A retry key stamps once, and records come back | Among 60 neighbours, a device that lost its disk did not ask all of its holders | fixed |
| A revoked key's later record is refused | In a mine with no feed, it verified with a caution | fixed if the update is signed beside a running device |
| Every stamp is issued | Beside faults, keyed stamps were in doubt, and bursts were refused | see records |
| A calm mine narrows | Once, intervals of 1.4 s were still growing 7 minutes after a power cut with no feed | not repeated in 8 tries |

A 27th run, of 102 sleepers, never mended while the machine was overloaded and the emulated radio missed its slots. No answer in it was wrong. Once, a daemon was silent for good after a pause of 60 s.
That was not explained, and did not happen again in about 1,000 pauses.

No run on several machines has been made since version 0.2, whose 4,100 devices on 200 machines gave no wrong answer and lost no record, but did not regain mine-wide time under load.
