# What the sender does when the air is short

A battery seals at most one entry a second while its exposed entries wait for crowded air. That takes the aftershocks' late stamps from 1,171 and 1,812 to 164 and 353, and saves current.
One refusal now ends trust in a gateway. Five other changes to the sender gained too little, or nothing, by themselves.

Figures are simulated, one for each seed. *Late* is not beyond a fall after 60 s with a way out, whatever the checker excuses, from 90 s on.

## Believing a refusal

A relay that turned an upload back was not believed until it had done so twice, and far copies waited for the gateway's chance meanwhile. Now one refusal counts, until an answer comes.
These are seed 2, with relays that refuse no class, and before far holders were chosen from the map.

| late | `buried-gateway` | `aftershocks` |
| --- | --- | --- |
| two refusals | 107 | 5,610 |
| one | 42 | 5,321 |
| one, and 20 s between tries | 47 | 5,391 |

The fixed rest adds nothing to the usual back-off, and was left out. Relays also refuse in a mine's first seconds, before they know their neighbours. So only a way that has once answered is believed.

## Each change alone, on `aftershocks`

Seeds 1 and 2, with far holders chosen from the map.

| change | late | p99 wait in bursts, s | median mA |
| --- | --- | --- | --- |
| none | 1,171; 1,812 | 5.8; 3.4 | 2.24; 2.34 |
| seal once a second while the air is crowded or no gateway answers | 225; 354 | 8.8; 4.1 | 2.06; 2.07 |
| **the same, only while exposed entries are held back on crowded air** | 164; 353 | 4.3; 4.8 | 2.11; 2.12 |
| four far batches out, whatever the marks | 765; 1,494 | 5.7; 4.7 | 2.30; 2.33 |
| late batches leave out the common evidence too | 1,292; 1,403 | 7.8; 3.5 | 2.28; 2.30 |
| probes wait 25 s, and proofs wait for calm | 1,187; 1,588 | 5.7; 3.9 | 2.17; 2.32 |
| far batches every 20 s, for 25 | 1,375; 1,423 | 7.2; 4.0 | 2.30; 2.21 |
| no rest after a far copy's first two failures | 1,284; 1,689 | 7.5; 4.1 | 2.29; 2.34 |

The first trigger holds up every battery in a mine with no gateway, and in any mine's first minute: at a crowded junction the p99 wait went from 1.7 to 5.0 s. The second needs a backlog, and ends with it.

With one entry a second in place, two of those were tried again. Four far batches out gave 130 and 27 late, for 158 and 506. Lean late batches on top gave 29 and 300.
The first looks worth having, but has not met one channel, liars or a large mine, so it is not in.

## What is left, on seeds that nothing was tuned on

These include the relays' changes and the map. Seeds are 31, 32 and 33, as far as they go.

| mine | late in 0.6 | now | p99 wait, s, in 0.6; now | median mA in 0.6; now |
| --- | --- | --- | --- | --- |
| `aftershocks` | 7,090; 6,471 | 793; 593 | 4.8, 2.9; 2.0, 1.9 | 2.24, 2.10; 2.26, 2.06 |
| `buried-gateway` | 221; 752 | 5; 0 | 2.0, 1.1; 2.2, 1.1 | 1.68, 1.60; 1.61, 1.49 |
| `small-dense` | 2,176 | 2,111 | 2.3; 1.7 | 1.44; 1.66 |
| `busy-road` | 1,117 | 1,152 | 15; 16 | 3.51; 3.46 |
| a crowded junction (R252) | 481 | 524 | 2.6; 2.6 | 1.13; 1.10 |
| a working vein (R170) | 0; 0; 2 | 4; 13; 0 | 1.0, 7.1, 1.7; 1.6, 3.5, 2.1 | 1.05 to 1.08; 1.00 to 1.06 |
| one channel at its limit (R781) | 0; 0; 0 | 55; 44; 4 | 1.4, 1.2, 1.2; 1.6, 1.3, 1.1 | 1.55 to 1.57; 1.42 to 1.59 |
| heavy loss | 0 | 4 | 1.5; 3.5 | 1.05; 1.11 |

So an accident's lateness is mostly cured, and that of a full radio is not: dense levels, crowded roads and first minutes need fewer bytes or a better MAC.
One channel may be worse. On seed 31 a believed refusal caused all 55, and on the other two it caused none; 0.6 has 60 and 28 on seeds 1 and 2.
The group's p99 half-width in `aftershocks` was 206 and 213 µs, against 195 µs and no time at all.
