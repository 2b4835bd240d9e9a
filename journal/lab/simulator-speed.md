# Where the simulator's time goes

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

## Wrong guesses

- Asking for the answer at the present instant missed a turn until the next timer, as a clock turns 20 ms after it is told to. The rows were the same, but the table of extreme rates was not. It now asks 100 ms ahead.
- Reading all of a device's neighbours in one pass of the survey gains nothing, since the lab shuffles their numbers.
