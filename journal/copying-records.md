# Getting two receipts over a shared radio

## Problem

The first version met the everyday target at once, and collapsed in a blast: on `reference.toml` the wait at p99 was
32.5 ms outside the burst and 2,067 ms in it. Devices that cannot hear each other collide at the holder between them.
Each collision brought an ask, some needs and a resend, and those collided too.

We first thought of bytes. But a frame of 8 ms is lost to any frame that overlaps it, however short, so the number of
frames matters as much. We also measured crowding by the air time heard, which falls just when things are worst, as
collided frames are not heard.

## A blast

`experiments/copying/blast.toml`: all 161 devices of a tunnel ask for 10 stamps in a second, seven times. The figure is
the wait at p99, in ms. Rows within a group share their other settings, and differ from other groups'.

| variant | wait |
| --- | --- |
| *One seed* | |
| no gathering | 2,123 |
| gather by air time heard | 2,027 |
| the same, one entry out at a time | 993 |
| gather 25 ms for each neighbour heard asking in the last 300 ms | 397 |
| *Three seeds* | |
| gather 8, 15 and 25 ms for each | 508, 333, 244 |
| ask near holders again before far ones, or holders in turn by past success | 270, 361 |
| *Four seeds* | |
| two holders asked at first, or three | 249, 582 |
| no silence round the beacon, or 30 and 20 ms, or 80 and 70 ms | 280, 259, 556 |
| *Seven seeds* | |
| own failed rounds count as crowding, or do not | 389, 694 |

Nearness comes from a list that each device broadcasts of whom it hears. Past success could not stand in for it: most
devices stamp too seldom to learn anything before the blast.

Waiting for the second neighbour heard hurt everyday stamps, since two often stamp together by chance. At 50 stamps a
second in the tunnel, a short wait for it and a longer one for the rest took p99 from 54 to 45 ms.

Junctions are worst, as more devices share the air. In a mine of four crossings with a live anchor (five seeds),
lengthening each round by a fifth instead of two fifths took the blast from 640 to 559 ms. Allowing only two entries
out while crowded gained nothing over four (644), and was removed.

## Quiet air

A third holder asked at once made no difference that one seed could show (37.5 against 35.9 ms). It is kept as a fourth
copy when the air is free. Resending at once after total silence, instead of asking first, was worse: 40.2 against
35.0 ms. Nearly 1% of frames are lost at all the holders asked, and sending those twice puts p99 above 30 ms.

## One very busy device

`experiments/copying/hot.toml` has a device that stamps nearly 900 times a second. Its stamps were on time, but it
filled half the air, and time itself failed around it: the median half-width of its stamps was 30 ms, as certificates
could not get through.

| variant, two seeds | wait p99, ms | median half-width, us |
| --- | --- | --- |
| gathering alone | 2,736 | 44,033 |
| silence of 32 ms each side of the beacon | 240 | 25,183 |
| silence of 48 ms | 242 | 45 |

With five seeds the silence alone still let certificates lapse (p99 half-width 46 ms). It fell to 160 us once
certificates that a neighbour lacks were sent right behind the beacon, inside the silence. In a blast the silence does
harm, since everybody starts again together, so it is off when several neighbours are stamping.

## Lost holders

At first only the issuer got its records back. But disks may be lost one after another within the assumptions, so
copies could run out. An issuer now remembers the span that each holder has signed in, and compares it with what the
holder found on its disk when it started. Comparing with what it holds now would miss the loss as soon as it had taken
one new entry.
