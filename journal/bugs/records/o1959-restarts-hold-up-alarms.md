# O1959: Restarts just after a heal hold up alarms

Seen by testers that had not written the code (models) in recorded storms, as U59 to U61. It is traced, and open.

## The recorded storms

After [the change to alarms' turns](../../records/turns-of-alarms.md), five storms were recorded on sleeping radios, with one seed that had shown U60 and four new ones. Three had no alarm over 30 s.

In the other two, 16 alarms of two devices took 35 to 56 s. Those that were looked into came late in a burst or soon after a restart, so by count they were past the ration. They arrived with the same device's ordinary stamps, while the earlier alarms of those bursts had gone ahead. The record does not say which alarms were within the ration, so that is inferred.

## A case that is within the ration

`_alarms_among_restarts.toml` has 36 sleepers, a cut of 90 s, and 19 restarts in two waves, 10 and 35 s after the heal. Every hop of its alarms was traced on one seed.

| s after the heal | |
| --- | --- |
| 0 to 11 | the two sides meet, and a gateway's advert reaches the sensor |
| 11 to 19 | the first wave turns three batches back. One of new alarms gets through |
| 19 to 37 | the older alarms go, as one batch of 3 KB. The mine is seeking its lease, and single hops take up to 10 s, where 500 bytes mostly take under one |
| 35 on | the second wave strikes their way, and they go again |

## What was tried

The slowest alarm, in seconds from the heal, on seeds 1 to 5:

| | |
| --- | --- |
| 0.7 | 45, 43, 60, 38, 34 |
| as it is | 47, 43, 32, 48, 41 |
| batches a quarter as large, until one is answered in time | 60, 57, 79, 58, 36 |
| that, and waits that follow the last round trip | 58, 71, 55, 66, 67 |
| new alarms go apart only behind 12 others, not 4 | 51, 68, 28, 65, 33 |
| that, and waits that follow the last round trip | 41, 70, 28, 68, 31 |
| alarms never rest for rivals on the air | 57, 37, 37, 40, 40, against 56, 49, 39, 68, 41 in the same later build |

## Wrong guesses

- That a rest held them up, which any archive's answer should end. No rest was running.
- That the repeats of a large batch choked their own way. With small ones, each round trip brought too few.

## What is left

On the air, alarms weigh no more than the time's news, which every restarted device sends. The last row shows that their share is not all of it. [Records stall for the same reason](../../records/a-backlog-among-restarts.md).
