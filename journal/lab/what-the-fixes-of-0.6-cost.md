# What the fixes of 0.6 cost

`45e6edaa` and `0067f094` were run alternately, three times each, on an idle AMD EPYC machine of 32 cores. These are the ranges.

| | 0.5 | with the fixes |
| --- | --- | --- |
| `bench/clients.py`: a stamp through C, ms | 4.5 to 5.1 | 3.6 to 4.4 |
| a thousand through C, ms | 72 to 77 | 60 to 74 |
| a stamp by the command, ms | 14 to 20 | 16 to 20 |
| a thousand by the command, s | 0.63 to 1.39 | 0.92 to 1.61 |
| `one-tunnel.toml`, simulated: half-width at the 99th percentile, µs | 58 to 59 | 58 to 60 |
| its wait for a stamp, ms | 47 to 51 | 44 to 49 |
| the same in bursts, s | 1.15 to 1.62 | 1.44 to 1.70 |

The seeds were 88401 to 88403. The new code's first simulation was ended by the benchmark's own limit of 45 s, which was too close, so its column has only the other two.

No cost stands out of the noise here. That says little about sleeping radios, where the proofs in requests take air, or about archives, whose commits now take at least 4 kB until their file is closed. Neither was measured in these runs.
