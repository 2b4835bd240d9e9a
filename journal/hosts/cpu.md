# The CPU of a daemon

A daemon's processor time goes on waking and the kernel, so MACs saved only 4% of it.

**Status:** A measurement of its day.

## Problem

The median process should take 0.15% of a core. Half of 0.1.0's time was in signatures, so MACs were expected to halve it.

## Measurements

`meshtime-lab run scenarios/one-tunnel.toml --set 'event=[]' --set load.stamps_per_s=8`, in pairs side by side, on a 32-core machine with a load of about 55. Only the ratios mean much.

| | CPU, median | stamp wait, p99 |
| --- | --- | --- |
| 0.1.0 | 0.291% | 35 ms |
| MACs (commit `3332ce6`) | 0.278% | 62 ms |
| in a second pair, commit `c45d571` | 0.284% | 45 ms |
| the same, napping 12 ms after a beacon so that a sweep's frames are read together | 0.273% | 58 ms |

The nap is `experiments/radio/nap.patch`. It saves 4% and delays stamps, so it was dropped.

A process wakes about 34 times a second, 14 of them for neighbours' beacons. By `perf`, about 40% of the time is in the kernel, sending datagrams and switching tasks. Timekeeping is about a tenth, and
cryptography 3%. The largest function of the product, at 6%, walked a list of transfers after every frame; its result is now kept.

What would help is fewer frames that reach a process, or beacons on a socket that does not wake it. Neither was built.
