# Settings that cannot work

`roster init` refuses under 22 spare bytes a second, or frames of over 35 ms, as such mines do not stay synchronized.

## Problem

`roster init --max-frame-bytes 102 --frames-per-s 0.1` made a mine that never synchronized, and ratings cannot be changed afterwards.

## Measurements

One tunnel of 161 devices on mains, 40 hops, 17 bytes of overhead, MAC timestamps, 10% loss, shocks rated at 5 ppm; 1,500 s with figures from
900 s; one seed, at commit 53824ca. Unless a row says otherwise: 250 kbit/s, 116 bytes and 2 frames a second. *Spare* is the frame's bytes
beyond 60, over the time between beacons.

| frame bytes | frames a second | spare bytes a second | holdover |
| --- | --- | --- | --- |
| 250 | 0.1 | 17 | 54% |
| 80 | 1 | 18 | 10% |
| 116 | 0.4 | 20 | 11% |
| 116 | 0.5 | 25 | 0 |
| 80 | 1.5 | 26 | 1.8% |
| 160 | 0.3 | 26 | 0 |
| 250 | 0.2 | 33 | 0 |
| 80 | 2 | 35 | 0 |
| 1,024 | 0.1 | 85 | 0.03% |

| radio | 116 bytes take | holdover |
| --- | --- | --- |
| 50 kbit/s | 21 ms | 0 |
| a fixed delay of 20 ms | 24 ms | 0 |
| 35 kbit/s | 31 ms | 0 |
| 25 kbit/s | 43 ms | 66%; 21% with 1,024-byte frames |
| a fixed delay of 40 ms | 44 ms | 60% |

## Options

The first guess was a limit on the time between beacons. No single limit fits: 11 s works with large frames, and 1.1 s fails with small
ones. What the failures share is how little room is left in each second, so the limit is on that (22 bytes), with a second on the time that
one frame takes (35 ms). Each lies between the last failure and the first success. They are fitted, not derived, and a shallow mine or a
cleaner radio can work somewhat beyond them.

The check is made when a mine is created. Making it whenever a roster is opened would have made old records unverifiable, and making it in
the lab would have hidden the very failures that it rests on.
