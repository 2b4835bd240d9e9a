# What the fixes of 0.6 cost

The fixes of 0.6 made the slowest stamps 11% slower in calm, and cost 1.5% of battery life.

**Status:** A measurement of its day.

`45e6edaa`, which is 0.5, and the commit named were run alternately, three times each, on an idle AMD EPYC machine of 32 cores.

## The working mine, as processes

`working-mine.toml` was cut to 330 s and settled from 180, with the feeds lost at 150 s and the blast at 280. The seeds were 94511 to 94513. No run broke a promise, and every stamp was issued.

| | 0.5 | `e29bba8b` |
| --- | --- | --- |
| half-width at the 99th percentile, µs | 141, 140, 140 | 142, 144, 141 |
| until 99% are tight, s | 62, 64, 63 | 62, 65, 62 |
| wait for a stamp, s | 1.37, 1.29, 1.33 | 1.51, 1.44, 1.47 |
| the same in the blast | 2.9, 3.4, 2.5 | 3.4, 4.8, 2.7 |
| wait to be clear of a fall, s | 19, 18, 19 | 18, 19, 24 |
| median current, mA | 0.779, 0.773, 0.776 | 0.788, 0.787, 0.788 |
| processor of the median process, % of a core | 0.177, 0.172, 0.176 | 0.195, 0.183, 0.189 |

So the slowest stamps wait 11% longer in calm, and 9 to 40% longer in a blast, on every seed. Batteries last 1.5% less. Which fix costs that was not traced.

## A district, simulated

`working-district.toml` ran in calm for 330 s, on seeds 88501 to 88503.

| | 0.5 | `b996efc7` |
| --- | --- | --- |
| half-width, µs | 137, 133, 133 | 134, 134, 137 |
| wait for a stamp, ms | 596, 595, 587 | 613, 587, 594 |
| until 99% are tight, s | 49, 51, 52 | 55, 51, 67 |
| current at the 99th percentile, mA | 2.07, 1.68, 1.70 | 2.05, 1.73, 2.19 |
| goals missed | 0, 0, 0 | 1, 2, 2 |

## Recovery, simulated

These are seconds until 99% are tight in the `district-*.toml` scenarios, on seeds 94521 to 94523. A limit of 130 s of the host's time cut some runs of the first seed short. The times after an accident and after the loss of the datum were not read out.

| after | 0.5 | `e29bba8b` |
| --- | --- | --- |
| a first start | 53, 48, 53 | 53, 52, 53 |
| the same with no feed | 107, 109, 115 | 107, 101, 98 |
| a cut heals | 31, 39, 36 | 30, 26, 32 |
| the same, until every device has a time too | 31, 39, 36 | 30, 28, 47 |
| a blackout, until anchored too | 100, 122, 101 | 100, 101, 101 |
| a blackout with no feed | 82, 82, 84 | 81, 81, 84 |

Three runs of the new code broke a promise, and none of the old. That looked like a regression. All were stamps that got clear late: 1,052 in an accident, 14 in a heal and 8 in a blackout. In the accident 0.5 has 1,112 such stamps, which its checker did not count. The other two were not compared.

## Clients and archives

These are ranges from `bench/clients.py`, and processor seconds from `bench/archive_scale.py` with 30 rounds, which is about 0.7 million stamps.

| | 0.5 | `9f554233` |
| --- | --- | --- |
| a stamp through C, ms | 3.2 to 4.6 | 3.5 to 4.3 |
| a thousand through C, ms | 63 to 73 | 61 to 65 |
| a stamp by the command, ms | 13 to 17 | 16 to 17 |
| a thousand by the command, s | 0.5 to 1.2 | 1.1 |
| first `collect` | 343 to 371 | 342 to 376 |
| first `audit` | 264 to 284 | 268 to 276 |
| `timeline` | 1.2 to 1.4 | 1.8 to 2.0 |
| `bundle` | 3.6 to 4.1 | 4.4 to 5.0 |
| a gateway's intake, entries a second | 7,400 to 7,900 | 7,200 to 8,000 |
| closed segments, MB | 535 | 540 |

Only `timeline` and `bundle` stand out of the noise, by about 0.7 s each. The cause was not traced.

## Clients and a tunnel, half-way through

| | 0.5 | `0067f094` |
| --- | --- | --- |
| `bench/clients.py`: a stamp through C, ms | 4.5 to 5.1 | 3.6 to 4.4 |
| a thousand through C, ms | 72 to 77 | 60 to 74 |
| a stamp by the command, ms | 14 to 20 | 16 to 20 |
| a thousand by the command, s | 0.63 to 1.39 | 0.92 to 1.61 |
| `one-tunnel.toml`, simulated: half-width at the 99th percentile, µs | 58 to 59 | 58 to 60 |
| its wait for a stamp, ms | 47 to 51 | 44 to 49 |
| the same in bursts, s | 1.15 to 1.62 | 1.44 to 1.70 |

The seeds were 88401 to 88403. The new code's first simulation was ended by the benchmark's own limit of 45 s, which was too close, so its column has only the other two.
