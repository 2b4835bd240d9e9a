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
