# The baseline

The first whole run of 161 processes had a half-width of 70 µs and a stamp wait of 34 ms.

**Status:** A measurement of its day.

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

## Version 0.1

The figures of the signed-beacon protocol, which 0.2 replaced.

### The main job

From the simulator, so they do not depend on the machine. `/usr/bin/python3 bench/performance.py OUT` repeats the runs. Each is the
worst of seeds 101 to 103 on `reference.toml`, unless it says otherwise, at commit `0a6b5fd`.

| figure | result | required | aim |
| --- | --- | --- | --- |
| half-width, p99 | 138 µs; the other seeds 126 and 129. That is 2.2 times the limit of 62 | 150 | 100 |
| worst device | 141 µs | 200 | 130 |
| spread of all clocks, p99 | 17.9 µs | 20 | 10 |
| time frames and their bytes, per device per second | 1.83 and 476 | 2 and 600 | |
| cold start, until 99% are tight | 39 s; 76 s if devices start over a minute (one seed) | 180 | 90 |
| half-width with `shock_ppm = 5` | 198 µs | 250 | 200 |
| fewest frames a second that held 200 µs | 0.59, at 186 µs. At 0.49 one seed gave 209 | 0.8 | 0.25 |
| `one-tunnel.toml`: half-width, p99 | 69 µs | 200 | |
| `like-chrony.toml`: half-width, p99 | 64 µs. chrony, with a master, states 123 on a like chain | 75 | 60 |
| `like-chrony.toml`: error against true time, p99 | 3.1 µs | 7 | 4 |

Stamp waits, throughput and disk use are in [records.md](../../docs/records.md), the client calls in [library.md](../../docs/library.md#speed), and the
auditor's tools in [inquiry.md](../../docs/inquiry.md#measured).

### What the half-width is made of

Each row takes one more cause out of the world, and gives the fall in the p99 group half-width. `reference.toml` with no events,
seed 101, at commit `24dfeaa`. The order matters: without shocks, the best of several samples removes most of the jitter.

| cause | µs |
| --- | --- |
| queueing behind other traffic and stamps | 13 |
| lost frames | 5 |
| shocks that might have happened | 23 |
| wander | 6 |
| jitter | 15 |
| link bias along the route, and the doubt about rates that it brings | 55 |
| the rest: flight (15), ticks, the floor's margin and the datum | 22 |
| all | 139 |

Each run's `report.html` splits the same half-width by where it arises: upstream, the last link, age and the datum.


### What a radio must be like

For 200 µs at 40 hops:

- It timestamps frames itself, with a jitter of about 1 µs and a tick far under that.
- Its least delay is known to within about **4 µs** in each direction. The half-width is 91 µs at `bias_us = 0.5`, 235 at 5 and 1,553 at 50.
- Each device reaches about four others each way along a tunnel. With two, every bad link is on the only path, and `one-tunnel.toml` gives 1.4 ms.
- It carries a beacon of about 270 bytes in one frame. With 127-byte frames `one-tunnel.toml` gives 107 µs, not 69. At 250 kbit/s as well, certificates sometimes come late, and it gives 1.3 ms.

### As processes

`meshtime-lab run scenarios/reference.toml --out DIR`: 4,100 processes on one 32-core Xeon virtual machine, seed 1, at commit `0a6b5fd`. A simulation
ran beside it on 12 threads.

| figure | result |
| --- | --- |
| answers and stamps checked | 1,865,500 and 182,988 |
| half-width, p99; worst device; spread | 130 µs; 141 µs; 15.7 µs |
| every device tight after | 32 s |
| time frames and their bytes, per device per second | 1.83 and 479 |
| stamps issued with 3 copies | all |
| stamp wait, p99; in the blast | 33 ms; 372 ms |
| CPU per process, median; private memory, greatest | 0.22% of a core; 2.1 MB |

Against the tag `baseline`, alternately on a 32-core AMD EPYC virtual machine, at commit `0e1a655`. Each is the median of seeds 5818,
13941 and 14781, with the worst in brackets. The command is `meshtime-lab run scenarios/one-tunnel.toml --set 'event=[]' --set duration_s=100
--set settle_s=60 --set load.stamps_per_s=N`. That window is early, while the datum is still moving, and an idle and a loaded mine shared the machine.

| figure | `baseline` | now | ratio |
| --- | --- | --- | --- |
| idle: CPU per process | 0.309% (0.310) | 0.316% (0.320) | 1.02 |
| idle: private memory | 0.70 MB | 1.34 MB | 1.91 |
| idle: time frames a second | 1.94 (1.95) | 2.21 (2.22) | 1.14 |
| idle: every device tight after | 31 s (41) | 19 s (23) | 0.61 |
| 100 stamps a second: half-width, p99 | 395 µs (562) | 178 µs (222) | 0.45 |
| 100 stamps a second: stamp wait, p99 | 83 ms (105) | 64 ms (84) | 0.76 |

Once settled, `one-tunnel.toml` as processes gives 68 µs and a wait of 34 ms (commit `24dfeaa`, seed 1), which is 0.97 and 1.01 times `baseline`.
A run of `field.toml` on several machines is in [processes.md](../../docs/processes.md#measured).

### Under faults

`meshtime-lab sim scenarios/NAME.toml --out DIR`, then `meshtime-lab accept DIR`, with each scenario's own seed.

| scenario | result | limit | commit |
| --- | --- | --- | --- |
| `six-hours-small` | own groups after 8 s, within 65 µs; 39 ms apart; one group at once; the steady side off its course by 26 µs; all tight 98 s after the heal | 30 s, 200 µs; 30 s; 100 µs; 300 s | `0a6b5fd` |
| `six-hours` | own groups after 9 s, within 121 µs; 39 ms apart; the steady side off its course by 59 µs; all tight 84 s after the heal | the same | `0a6b5fd` |
| `six-hours-calm` | the halves end 0.13 ms apart | 4 ms | `0a6b5fd` |
| `collapse` | each part within 197 µs from 120 s on; one group 0.1 s after each heal; every record recovered | 200 µs | `0a6b5fd` |
| `liars` | half-width 139 µs at p99 over the whole run | 200 µs | `5f6aac5` |
| `no-master` | tight again within 75 s of each loss or return; the rate moved by 0.08 ppm for 40 warm devices, and 0.90 for half the mine | 120 s; 0.15; 0.5 to 1.4 | `0a6b5fd` |
| `congestion` | 169 µs at half load; tight again at once after saturation | 200 µs; 60 s | `5f6aac5` |
| `anchor-returns` | 69 µs through the outage; the wrong feed flagged in 2.4 s; all anchored 92 s after the return | 200 µs; 60 s; 400 s | `0a6b5fd` |
| `restarts` | a restarted device tight in 7 s; the mine 94 s after the blackout; no record lost | 30 s; 300 s | `0a6b5fd` |

