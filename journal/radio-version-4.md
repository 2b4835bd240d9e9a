# Version 4 of the radio protocol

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

## What is still missed

`working-district`, seed 11. Two figures are of two builds.

| with | 0.3 | 0.4 |
| --- | --- | --- |
| four channels | no time; 734 of 18,093 stamps not issued | synchronized, p99 178 and 182 µs; **236 and 447 not issued** |
| 25% loss | no time; 2,063 not issued | 99.98% synchronized, **p99 444 and 462 µs; 545 and 385 not issued** |
| six neighbours | not run | 99.98% synchronized, **p99 304 µs**, 3.5 times the limit; all issued |
| four neighbours | not run | **3.2% holdover, p99 17 ms, and promise 7 broken**; all issued |
