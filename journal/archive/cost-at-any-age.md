# The same cost at any age

With 22 million stamps every goal is met, but a question still costs a little for each segment.

## The problem

With 20 million stamps, [the first measurements](catalogue.md#measured) missed four goals: a gateway's intake, `seal`, `collect`, and the disk once seals were counted. A first seal took 3 GB.

## Intake

To answer a device, a gateway says which entries still lack receipts. A segment's list said only which had two, so the first answer about each log read all the others, of all time.
That was a third of the committing thread's profile at 2 million stamps, and absent at 0.2.

| option | against it |
| --- | --- |
| list each place's count of receipts | A late receipt is in another segment, and counts cannot be added, as one holder may sign twice |
| forget thin places after some days | Devices would stop offering receipts that the archive lacks |
| **list the holders of each thin place** | Chosen. It is exact with no pack read. The lists take 0.03% of the disk |

A scrub of one large segment was half of the whole profile, which misled me at first. It runs on another thread, for a thirtieth of the time.

## Disk

Bytes of compressed packs for an entry of stamps, on a sample of 7,000. Pages, checkpoints and indexes add about 110.

| packs | Zstandard level 1 | 3 | 6 |
| --- | --- | --- | --- |
| 8 kB | 732 | 722 | 717 |
| 12 kB | 695 | 686 | 681 |
| **16 kB** | 674 | **665** | 660 |
| 32 kB | 643 | 635 | 624 |

Working out the ends of receipts' keys would save 33, for a hash on every read. Receipts take 380, so the aim of 600 needs fewer or smaller ones.

**The price is that a bad page of a segment costs about 16 stamps, where it cost 10**, by arithmetic. At first I doubled every pack, and two tests failed, as one page then took 85 bare entries.
Open files are not compressed and gain nothing, so they keep 8 kB. A segment's pack ends at 32 entries.

## What each change gained

Shares are of one profile before the change. Times are CPU seconds on a busy machine.

| change | gain |
| --- | --- |
| A seal's rows are compressed | 254 bytes a stamp, by arithmetic, to 174, of which 160 are digests. It costs 15% of a seal's time |
| They go to the file as they are made | A first seal's 3 GB to 0.35 |
| Each row is hashed once and not twice, and a walk copies no item | Together, 17 us a stamp to 12, compression included. They were not timed apart |
| Two counters are surveyed once, and a place is worked out again only on news | Together, `timeline` at 2 million from 1.8 s to 1.0, with the walk above |
| A question keeps no pages of the catalogue, and loads stretches only for devices with events | `timeline` at 22 million from 157 MB to 69. They were 10% of its profile |
| Merges go oldest first | Found by reading: files that piled up during a long merge were left between large ones |
| `collect` waits while over eight files are unclosed | Not measured. On 32 starved threads it had reached 1.3 GB |

`collect` of 1% needed no cure of its own. The earlier 3.1% did not come back, and its cause is unknown: that run may have met a large merge, and its first `collect` was timed at a quieter moment.

Growing the archive through closing and merging ran at one round a second at best, behind one thread. `bench_grow` now writes merged segments directly, in half the CPU time.

## Measured

At c538c090, unless marked *, which are from builds of the hour before. Ranges are of three runs, in CPU seconds, on files that had lately been read. The archives repeat `bench/archive-seed.toml` 10, 100 and 1,000 times, signed with a pool of nonces.
The largest was written directly and not collected, and has 31 segments. Later builds were made to keep the catalogue of earlier ones.

| stamps | 0.22 million | 2.2 million | 22.2 million | memory there | required |
| --- | --- | --- | --- | --- | --- |
| one record | 0.02 to 0.03 | 0.03 to 0.05 | 0.03 to 0.04 | 42 MB | 0.2 |
| `timeline`, 672 events | 1.1 to 1.2 | 1.2 to 1.8 | 1.4 to 1.6 | 69 MB | 3 |
| `trace` | 0.35 to 0.38 | 0.41 to 0.82 | 0.55 to 0.82 | 67 MB | 3 |
| `find`, of a file that has no stamp | 0.04 to 0.05 | 0.04 to 0.07 | 0.05 to 0.08 | 41 MB | 3 |
| `bundle` | 3.0 to 3.6 | 3.1 to 4.1 | 4.2 to 4.9 | 509 MB | 20 |
| a first `collect` * | 122 | 1,193 | | | |
| `collect` of the last 1%, given by itself * | | 11.3, or 0.95% | 111, or 0.93% of ten times that first | 409 MB | 3% |
| `seal` after that | | 0.72 to 0.83 | 3.9 to 4.2 | 265 MB | 5 |
| a first `seal` | 2.7 * | 40 * | 415 | 346 MB | |
| bytes for a stamp, in segments and in seals | | 787 and 175 | 774 and 174 | | 1,000 |
| a gateway's lone entries a second, on three cores * | 3,330 | | 2,950 | | 2,000 |
| bytes written for each * | 2,073 | | 2,033 | | 3,000 |

A new gateway took 1.5 million entries at 3,260 a second, across a merge of 128 files. It wrote 2,525 bytes for each, and no commit took over 0.41 s. The catalogue is another 66 bytes a stamp. Making it, with a first seal, took 878 MB.
Checking and taking up a seal that the catalogue did not know took 1,150 s and 1.67 GB. That grows with the busiest device, which has 3 million stamps here.

## Many segments

Five years at 500 stamps a second would be 65,000 segments. To try such counts, one segment was linked under many names.

| | 10 segments | 310 | 310, of which 300 are retired |
| --- | --- | --- | --- |
| one record | 0.02 | 0.15 | 0.16 |
| `timeline` | 1.1 | 4.3 | 1.8 |
| `trace` | 0.3 | 11.6, but the copies share their keys, so it reads a pack of each | 0.7 |
| `bundle` | 2.5 | 5.1 | 3.9 |

**So a question still costs 14 us for each segment and each device that it touches.** With 700 devices, `timeline` passes 3 s at about 200 segments, or 240 million stamps.

A gateway, a mirror and a consumer paid that at every commit. They now keep an *outline* of all but the last 32 segments: each log's first and last key. With 1,000 segments it takes 12 ms for a device, once after a start.
Such a folder's files are also looked at only once a second, unless their names change: that went from 11% of a profile to 4%. The steady rate there was not measured.

The cure for questions would be to keep outlines of groups of segments in the catalogue, and open a segment only when it is wanted. That has not been built.
