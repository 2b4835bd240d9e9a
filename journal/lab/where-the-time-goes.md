# Where the target's time goes

Devices mostly wait. Vehicles make 14% of the stamps, and over half of those that are not clear in a minute.

**The question for a second machine:** at full size, which devices and stamps are last, and what do they wait for, before and after each change to the roads? One simulated run of `rockburst.toml` takes four and a half processor hours, and the first machine was taken up by small mines and tests. One more of 32 cores was the least that answered it.

Each column is one simulated run on seed 20901, which was not tuned on. The checker kept its excuse for load, so its breaches leave out the stamps that it excused. The shares leave out none. *Before* is 0.8's fixes with no change to the air. *First step* is an early form of the work on roads and copies: thirteen small changes, thinner turns for vehicles, and far copies first on a jammed road. Neither had a wrong interval, a lost record or an exposure that went unsaid.

## Against the limit

| | limit | before | first step |
| --- | --- | --- | --- |
| calm p99 half-width, µs | 76: the lab adds up the least error of each hop on the best way | 184 | 186 |
| the accident's stamps that are tight in their group | about 90%: a model gives 6.5 s of the 62 to notice, found and sweep | 42% | 65% |
| stamps issued | all | 98.8% | 99.5% |
| clear of a fall in 60 s | all: seven hops take 1 s on an empty road | 90.1% | 94.3% |
| breaches of promise 4 | none | 34,900 | 20,292 |

## Phases

These are seconds until a device is tight for 30 s: half, 90%, and the last. *Never* means not within the phase.

| phase | devices | before | first step |
| --- | --- | --- | --- |
| cold start | the open side | 62, 70, never | 56, 70, 139 |
| after the falls, in its group | the open side | 66, never, never | 47, 66, never |
| | the sealed side | 58, 107, 126 | 27, 143, never |
| | vehicles | 69, 116, never | 47, 136, never |
| after the heal, mine-wide | the open side | 0, never, never | 0, 0, never; 99% in 5 |
| | the sealed side | 42, never, never | 39, 75, 87 |

| single stamps: typical, and slowest 1%, s | wait before | first step | until clear before | first step |
| --- | --- | --- | --- | --- |
| in calm | 0.19, 0.81 | 0.19, 0.98 | 5.7, 20 | 5.7, 19 |
| in the accident | 0.69, not issued | 0.74, not issued | 11, never | 11, never |
| vehicles' in the accident | 2.7, not issued | 2.2, not issued | 77, never | 39, never |
| from two minutes after the heal | 0.23, 13 | 0.22, 6.6 | 6.8, never | 6.4, never |

## What devices do meanwhile

| percent of a fixed device's time, from 240 s, before | computing | sending | listening | asleep |
| --- | --- | --- | --- | --- |
| the median | 2.8 | 2.4 | 19 | about 79 |
| the 90th percentile | 5.0 | 5.3 | 26 | about 68 |
| the 99th | 8.9 | 8.8 | 37 | about 54 |

That is the battery meter, which does not time the disk. The first step hardly changes it. What they wait for is a neighbour's radio: on a crowded road one call in six between fixed devices is answered, and on an empty one, one in two.

## Why the last are last

| stamps from 240 to 835 s that were not issued, or not clear in 60 s | of | before | first step |
| --- | --- | --- | --- |
| vehicles', in the 70 s from the rockburst | 20,257 | 11,544 | 8,052 |
| vehicles', otherwise | 33,514 | 9,146 | 4,212 |
| fixed devices', in those 70 s | 99,788 | 11,582 | 7,448 |
| fixed devices', otherwise | 229,524 | 5,912 | 2,337 |

The first step halves what is late outside the accident. Seven in ten of the rest come from its 70 s, when the load is three and a half times the calm one.

**The first step made two things worse.** The sealed side split into five groups, and from 462 to 581 s was tight in 57% of its answers, for 93%. That was not traced, and one run cannot tell it from chance. In calm, vehicles were tight in 96%, for 99%.

## After the second step

The same seed ran at `6f37954b`, which is that work but for its last few changes. It adds a budget for vehicles' news and greetings, one entry for a vehicle's blast, and exposed records ahead of clear ones at relays. It also mends the first step's thinning of lone vehicles at junctions. No interval was wrong, no record lost and no exposure unsaid.

| | before | second step | required |
| --- | --- | --- | --- |
| breaches of promise 4 | 34,900 | **14,666** | 2,000 |
| clear in 60 s | 90.1% | **95.9%** | 98% |
| vehicles' stamps clear in 60 s, from 240 to 835 s | 62% | **83%** | 90% |
| issued | 98.8% | **99.6%** | 99.9% |
| the accident's stamps that are tight in their group | 42% | **73%** | 75% |
| 99% of each side have been tight for 30 s after the heal, s: open, sealed | never | 33, 50 | |
| 99% stay tight after the heal | never | **never** | 60 s |
| calm p99 half-width, µs | 184 | 181 | no worse |
| fixed devices' calm p99 wait, s: open, sealed | 0.65, 0.69 | **0.67, 0.70** | no worse |
| vehicles' calm wait, typical and p99, s | 0.25, 3.9 | **0.43, 4.0** | |

| seconds until tight for 30 s: half, 90%, the last | open side | sealed side | vehicles |
| --- | --- | --- | --- |
| cold start | 56, 62, 102 | 56, 62, 118 | 62, 77, 154 |
| after the falls, in its group | 31, 66, never | 19, 47, 49 | 40, 84, never |
| after the heal, mine-wide | 0, 0, never | 29, 39, 82 | 0, 36, 275 |

The median device computes for 2.9% of its time, sends for 2.6% and listens for 18%. The sealed side stayed one group, and was tight in all its answers from 462 s.

**What stands in the way.** Of 15,739 stamps that were not clear in 60 s, 9,898 come from the accident's 70 s, half of them vehicles'. Another 4,002 are vehicles' at other times, mostly after the heal, when they have gathered on the trunk. On a small trunk with that crowd, a relay in the densest stretch moves about 500 bytes a second, where 700 are needed. One call in four between fixed devices is answered, and more calls lower that. The open side is also 2.4% wide from 701 s, which was not traced.

## A new seed, with no excuse

Seed 30901 ran at `1d4d1ea7`, which has all of that work, and the checker excused no load. It took 52 minutes on 8 cores. No interval was wrong, no record lost and no exposure unsaid. It had 15,946 late stamps. Of all stamps, 95.6% were clear in 60 s and 99.6% issued. In calm, fixed devices waited 0.76 s at p99, and vehicles 4.4.

| seconds until tight for 30 s: half, 90%, the last | open side | sealed side | vehicles |
| --- | --- | --- | --- |
| cold start | 55, 64, 113 | 55, 64, 91 | 62, 78, 145 |
| after the falls, in its group | 19, 45, 144 | 17, 48, 69 | 28, 69, never |
| after the heal, mine-wide | 0, 0, never | 34, 44, never | 0, 49, never |

| single stamps: typical, and slowest 1%, s | wait | until clear |
| --- | --- | --- |
| in calm | 0.20, 2.8 | 5.7, 20 |
| in the accident | 0.81, 16 | 11, 120 |
| vehicles' in the accident | 2.8, 18 | 29, 128 |
| from two minutes after the heal | 0.24, 16 | 7.0, never |

The median device computes for 2.8% of its time, sends for 2.5% and listens for 19%, so it still mostly waits.

**This seed showed what the first had not.** Widths began to grow at 727 s, in calm. At 741 s the mine parted into two halves, and one lost its lease. It broke into 69 groups, and was whole again at 790 s: 586 devices broke promise 7. From 650 s the stamps that had been exposed for over a minute also grew steadily, to 2,000 at the end, and 453 were stuck. So the crowded trunk does not carry even the calm load.

## The release

Seed 40901 is new, and ran at `4fa5c197`, with fixed devices first in a sequel. No interval was wrong, no record lost and no exposure unsaid. [The manual](../../docs/performance.md#the-worst-ten-minutes) has its figures and its plot. The half-width's physical limit is 76 µs at p99, so the calm 177 is 2.3 times that.

| seconds until tight for 30 s: half, 90%, the last | open side | sealed side | vehicles |
| --- | --- | --- | --- |
| cold start | 57, 63, 122 | 57, 76, 87 | 63, 82, 135 |
| after the falls, in its group | 25, 45, never | 19, 25, 48 | 32, 59, never |
| after the heal, mine-wide | 0, 0, 221 | 29, 41, 151 | 0, 41, 218 |

| single stamps: typical, and slowest 1%, s | wait | until clear |
| --- | --- | --- |
| in calm | 0.19, 2.0 | 5.7, 19 |
| in the accident | 0.75, 11 | 11, 113 |
| vehicles' in the accident | 2.4, 17 | 26, 118 |
| from two minutes after the heal | 0.22, 4.5 | 6.4, never |

The median device computes for 2.8% of its time, sends for 2.4% and listens for 17%. The last stamps are still vehicles': two minutes after the heal, 83% of theirs were clear in time, and 99% of the rest. On seed 30901, late stamps fell from 15,946 to 12,475, and stuck ones from 453 to 98.

## The simulator's own time

A first run of *before* fell to a fourteenth of true time, and was given up. One region's devices read the survey from the roster for every pair of holders at every look, which a real device would have paid for too. With that worked out once, the run took 39 minutes on 16 threads.
