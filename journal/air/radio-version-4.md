# Version 4 of the radio protocol

All of 0.4's changes to the frames went into one version, which narrowed intervals and made the median stamp a sixth slower.

**Status:** Replaced by the frames of 0.5, with [trains](trains.md) and [two instants in a claim](../time/two-instants-in-a-claim.md).

All changes to the wire went into one version. Devices of versions 3 and 4 ignore each other, and say so.

| where | what | for |
| --- | --- | --- |
| pieces and answers | two bytes that name the mine | C17 |
| the roster's announcements | its head | V8 |
| health | the roster's head, the whole group, when it was made, overdue copies, and a fork that is heard | O1, O6, V8 |
| the cable | how long a report took, and an answer to a stale message | O6, C8 |

Health needs no era, as the roster's version and head fix it. A census answer needs no "can vote", as a device that cannot does not answer.

## Cost

`working-district`, seeds 1 to 3, with all the fixes of 0.4 that were in by then, and not only these:

| | 0.3 | 0.4 |
| --- | --- | --- |
| time frames a second | 2.11, 2.06, 2.10 | 2.13, 2.07, 2.11 |
| half-width p99, µs (seeds 1, 2) | 166, 164 | 171, 164 |
| stamp's wait p99, ms (seeds 1, 2) | 845, 855 | **1,010, 958** |
| median current, mA (seeds 1, 2) | 0.913, 0.901 | 0.928, 0.909 |
| share archived within 120 s | 0.72, 0.88, 0.91 | **0.67, 0.85, 0.80** |

Health in `trouble-small` rose from 17.1, 18.6 and 16.2 to 17.9, 19.5 and 16.8 bytes a second.

## What was missed at first

`working-district`, seed 11. Two figures are of two builds.

| with | 0.3 | 0.4 |
| --- | --- | --- |
| four channels | no time; 734 of 18,093 stamps not issued | synchronized, p99 178 and 182 µs; **236 and 447 not issued** |
| 25% loss | no time; 2,063 not issued | 99.98% synchronized, **p99 444 and 462 µs; 545 and 385 not issued** |
| six neighbours | not run | 99.98% synchronized, **p99 304 µs**, 3.5 times the limit; all issued |
| four neighbours | not run | **3.2% holdover, p99 17 ms, and promise 7 broken**; all issued |

## After the fixes of S1, S3 and S4

Beacons gained the channels that they leave out, and [thriftier fields](echoes-in-small-frames.md). `working-district`, seeds 1 to 3, with the other fixes that were in by then:

| | before | after |
| --- | --- | --- |
| half-width p99, µs | 170, 162, 156 | 148, 147, 144 |
| stamp's wait, mean of the medians, ms | 264 | **308** |
| stamp's wait p99, ms | 965, 935, 1,048 | 968, 945, 993 |
| the same in the blast, s | 3.5, 4.2, 4.0 | 2.4, 2.7, 2.5 |
| stamps not issued | none | **one**, asked 0.8 s before the end |
| mean of the median currents, mA | 0.94 | 0.94 |
| mean share archived within 120 s | 0.72 | 0.77 |

Each of these has two seeds, on two builds. Every stamp was issued but for 25 under loss on the earlier build, and none had over 0.02% holdover.

| with | half-width p99, µs | times the limit | owed |
| --- | --- | --- | --- |
| 16 neighbours, which gave 247 before | 133, 146 | | met |
| 6 neighbours | 219, 232 | 2.5, 2.6 | met |
| 4 neighbours | 1,510, 1,945 | 2.2, 1.9 | met |
| four channels | **200, 214** | 3.4, 3.6 | missed: S60 |
| 25% loss | **371, 385** | 6.3, 6.5 | missed: S60 |

The accident and the blackout were tried on the district only, on one seed. After the accident its groups were tight in 37 s, against 102 before. After the blackout its group was in 71 s, against 79,
and working devices issued every stamp, where four had failed.
