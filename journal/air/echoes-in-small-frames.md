# More echoes in a small frame

Shorter echoes make room for eight partners, which took a crowd from 228 µs to 101.

## Problem

A beacon of 116 bytes served five of its eight readers in a troubled mine. The rest lapsed under loss, and then cost introductions and greetings, which cost stamps their air.
With 16 neighbours a device chose only six partners, as no more fitted, and the district was 247 µs wide.

## What changed

- The usual echo, an unchanged depth and equal lags take fewer bits. Bounds are rounded outward more coarsely, but only when an echo would not fit.
- One short MAC that failed cost 64 rounds of long echoes. It now costs them until the next beacon opens. A forger still gets four tries in 64 rounds.
- An aside goes to a neighbour that has not been introduced, as it has room for every field.
- A crowd chooses eight partners.
- The check that names a new group has a salt. Without one, a founder could search for two groups with the same 48 bits. This was found by reading.

The first three were measured only together with leaving out faded channels: on 131 devices with 25% loss, time frames fell from about 6 a second to 4.

| 193 devices with 16 neighbours, one seed | p99 half-width, µs |
| --- | --- |
| six partners, by nearness of number | 228 |
| eight (chosen) | 101 |
| eight, by a lot for each pair | 90 |

The lot was left out, as it seldom gives a datum its four mutual partners. Sending a ruler that two groups share only once showed no gain beyond the noise, and was left out too.
