# What the fixes of 0.6 cost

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
