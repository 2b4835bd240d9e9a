# The baseline

Tag `baseline`, commit `952215d62a2ddd04d8b42b8bee91adb2d5a1e9e8`: the first on which `one-tunnel.toml` ran from start
to finish as processes.

    meshtime-lab run scenarios/one-tunnel.toml --out DIR

One run, seed 1, speed 1, on a 32-core Intel Xeon virtual machine with a virtual disk. Builds and other mines ran
beside it, and overloaded the machine from about 50 s to 160 s, which is before the figures start.

| figure | value |
| --- | --- |
| promises broken | 0, in 49,749 answers and 12,496 stamps |
| half-width, p99 and p50 | 70.4 us, 37.2 us |
| worst device | 72.8 us |
| spread of all clocks, p99 | 7.3 us |
| cold start, until every device is first tight | 40 s |
| time frames and their bytes, per device per second | 1.90, 469 |
| all bytes per device per second | 601 |
| stamps from `settle_s` on | 6,410, all issued with 3 copies, all recovered |
| stamp wait, p99 and p50 | 34.1 ms, 11.3 ms |
| stamp wait in the burst, p99 | 717 ms |
| CPU per process, median and greatest | 0.279% and 0.611% of a core |
| private memory per process, median and greatest | 1.13 MB, 2.17 MB |

It missed the goal of 0.15% of a core. Intervals also widened again after they were first tight: to a p99 of 845 us at
86 s, and 517 us at 167 s.

On the same commit, a 100 s run of `reference.toml` as 4,100 processes broke no promise and had 99% of devices tight at
85 s. It was too short, and the machine too busy, for its other figures to serve as a baseline.
