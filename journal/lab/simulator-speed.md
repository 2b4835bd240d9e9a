# Where the simulator's time goes

The simulator's profile is flat, and four fifths of it is the device's code, so tuning gained about a tenth.

## The problem

`working-mine.toml` took 89 minutes of CPU. `rockburst.toml` used eight of 16 threads, and spent a third of its time in the kernel.

## The profile

On one thread it is flat: no function of `working-district.toml` has over 3.1%. By kind:

| share | what |
| --- | --- |
| about 15% | the lab's radio and oscillator. Most of it is waiting for the memory of the dozen stations that each frame passes |
| about 12% | drawing up listening plans of over 100 spans, when only the first has changed |
| about 10% | projecting bounds, partly for the outlook that the check of rates made after every timer |
| about 6% | the allocator |
| 2% | walking the roster's packed survey |

So half cannot be had from the lab alone. Nor can stations be run in cache-sized batches: news crosses a link in under a millisecond, and a device has a step only every 20 ms or so.

## What was changed

| change | for |
| --- | --- |
| The check of rates makes a new outlook only if one answer shows that the clock has left the last | one thread |
| A frame's receivers are prefetched together | one thread |
| A fixed device beside a vehicle keeps its fixed links, and a walk of the survey stops at its device | one thread |
| The atlas is drawn every 2 s, not in every epoch of 0.2 s | the serial part |
| Vehicles find each other by tunnel. It was a million pairs, twice an epoch, for 1,000 vehicles | the serial part |
| An idle thread naps after spinning. It used to yield, which is spinning in the kernel | CPU on many threads |

Together they took the district's first 90 s from 93 to 84 CPU seconds on one thread, side by side on a busy machine. They were not timed one by one, as that machine's noise was larger than each.
Every output file is the same, byte for byte.

In the first 30 s of `working-mine.toml`, the functions of the serial part now take under 0.3% of all samples, and the regions' bookkeeping about 5%. The speed on 32 idle cores has not been measured.

## The floor

The machine has no hardware counters, and its load moves a run's CPU time by a factor of two. So counts are from Cachegrind, and each pair of times is from two runs that shared one core.

A battery tunnel of 161, through its cold start, takes 3.7 million instructions for each second of each device. They miss the instruction cache 50,000 times, and a data cache of 512 kB 19,000 times. A mostly calm row of 13 takes 2.2 million.
At 2.5 million, three a cycle and 3.7 GHz, `working-mine.toml` would take 19 minutes. The busy machine gave about one a cycle, for 13 devices as for 161.
Over four fifths of the work is the product's own code, and no part is large: bounds about a fifth, beacons a fifth, listening plans a tenth. Signatures are already a cheap hash.

The first 170 s of `working-mine.toml` (seed 47301) took 763 s of one busy core and 2.1 GB, against 724 s at `d32729fe`, whose devices behave differently. Once calm, both take about 0.65 ms for each second of each device.
That puts the whole run at about an hour, where 45 minutes is wanted. Memory is 0.5 to 0.6 MB a device, of which no holder has over a tenth, so 20,000 need about 12 GB.

| tried, each alone | gain | kept |
| --- | --- | --- |
| A forecast works out the bounds at a span's ends once | 15% of the instructions of 13 devices; 4 to 8% of small mines' time. Eight devices are asked in each round, so large mines gain little | yes |
| A survey's values are copied only if they share a prefix | not measured; that walk was 5% of `rockburst.toml` | yes |
| mimalloc | 3% | no: another dependency |
| Link-time optimisation of the 118 hottest files | 1 to 2% | no |
| Far more inlining in the bounds | under 1% | no |
| An arena for each station; with its large blocks prefetched | 2%; 2% | no: twice the memory |
| Prefetching the whole station before its step | none | no |
| Small regions on one thread, to stay in the cache | none | no |

## Many threads

Each hand-over of a region takes the one lock, so their number limits the speed. Three changes halved it together, from 214,874 to 105,481, for 161 devices and 200 vehicles in regions of 24. The output is the same, byte for byte.

- A vehicle sat with its middle contact. In a crowd that was another vehicle, so it went to region 0, which then bordered every crowd in the mine. It now sits with the nearest fixed device.
- A radio needs 352 us to react, which adds nearly half to the lookahead of each hop.
- A frame that can only spoil others causes none, so it holds no region up.

On a machine with more work than cores, one thread that loses its core stops all the others within a few milliseconds. One thread a run is then the cheapest.

## Compiling

Twelve sample files took 87 s, over half of it in the front end. A precompiled header of the standard library saved 13%, and set off false warnings that fail the build. `-O2` saved 7% and `-O1` 21%. None was large enough to take.

## Wrong guesses

- A small mine ran three times as fast with fewer rounds, which seemed to put most of its time in forecasts. They are a quarter of its instructions, and the rest was the machine's load.
- Asking for the answer at the present instant missed a turn until the next timer, as a clock turns 20 ms after it is told to. The rows were the same, but the table of extreme rates was not. It now asks 100 ms ahead.
- Reading all of a device's neighbours in one pass of the survey gains nothing, since the lab shuffles their numbers.

## Branches

Trials of several accidents on one mine all begin with the same cold start, which is 400 of the target's 900 s. `sim --branch` runs that once, and copies the process for each file of further events.

| way | verdict |
| --- | --- |
| save and load the mine's state | every class of the device would need a second format, only for the lab |
| `fork`, with the other threads ended first | kept: about 100 lines, and the pages that no branch writes are shared |

The copy is made an epoch before the first added event, so epochs fall as they would in a whole run, and each file is the same byte for byte. Two branches of 161 devices, which share 150 of 220 s, took 36 s of processor time, where one whole run took 32.
It cannot compare two builds, which is what most trials are, and it saves nothing on a single run.
