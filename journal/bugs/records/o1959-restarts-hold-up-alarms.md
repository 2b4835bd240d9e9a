# O1959: Restarts just after a heal hold up alarms

Seen by testers that had not written the code (models) in recorded storms. It is traced, and open.

## The recorded storms

After [the change to alarms' turns](../../records/turns-of-alarms.md), five storms were recorded on sleeping radios, with one seed that had shown late alarms and four new ones. Three had no alarm over 30 s.

In the other two, 16 alarms of two devices took 35 to 56 s. Those that were looked into came late in a burst or soon after a restart, so by count they were past the ration. They arrived with the same device's ordinary stamps, while the earlier alarms of those bursts had gone ahead. The record does not say which alarms were within the ration, so that is inferred.

Five more, seeds 32001 to 32005, had 920 alarms and ran on an overloaded host. Three had none over 30 s. The other two had nine, of two devices, which took 45 to 93 s. Each device had restarted within the minute and then raised a burst, so by count the late ones were past the ration. That is again inferred. The same devices' other alarms, before and between them, took at most 16 s from an open way. Some ordinary stamps of the same devices overtook the late ones, by up to 55 s: an ordinary batch leaves out what is already on its way.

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

## A second attempt

Every hop was traced again, on six seeds. The two sides can take 12 s to meet. After that the class of alarms chokes itself. A batch is sent again each 3.5 s, to each gateway in turn, while its first copy still waits at a relay. Answers then come after their requests were given up. About 200,000 byte-hops were needed, and 420,000 to 1,170,000 were sent, with single hops of up to 25 s.

These are [switches of one patch](../../../experiments/late-alarms/README.md), all tuned on these seeds.

| changes | the slowest alarm, s from the heal, on seeds 1 to 6 |
| --- | --- |
| none | 48, 86, 66, 52 |
| F: a fresh advert lets four batches go | 60, over 85, 46, over 85, 41, 56 |
| F; calls at relays with no way (B); longer waits (C); no repeat for a new way (E); relays drop repeats (D) | 59, 67, 51, 42, 80, 62 |
| those, and quicker adverts (A) | 46, 59, 67, 51, 71, 45 |
| A to E, with repeats dropped whatever their gateway | 36, 43, 38, 74 |
| A to E, with more dropped, and late answers heeded (P) | 53, 60, 61, 49, 33 |
| those, with F, and alarms that demand less air (Q) | 43, 36, 57, over 70, 68 |
| A to F and P, and alarms before the time's messages (R) | 35, 38, 51, 39, 34, 43 |

Only the last row is better on every seed, and it never reaches 30 s. It was not kept. It lets anybody's alarms starve the time, and a repeat that a relay drops reads as a gateway's silence, on which `delivered` rests. Only F was measured by itself.

## Wrong guesses

- That ways had been forgotten during the cut, so that nobody passed a call on. Only the restarted relays had none.
- That a rest held them up, which any archive's answer should end. No rest was running.
- That the repeats of a large batch choked their own way. With small ones, each round trip brought too few.

## What is left

On the air, alarms weigh no more than the time's news, which every restarted device sends. The last row shows that their share is not all of it. [Records stall for the same reason](../../records/a-backlog-among-restarts.md).
