# With one gateway, far copies rested for ten minutes after a storm

Found by an independent tester (a model): 25 of 38 sleepers reported exposed stamps six minutes into calm.

**A wrong guess.** That such far copies are always too slow. In the same mine with no faults, no stamp was reported for over a minute.

**Cause.** A far copy of what the archive has rests for 48 times as long as the last one queued, up to ten minutes. That wait was taken from the longest round trip of late, which falls by only a third with each batch. So one trip of 39 s in the storm cost several long rests in calm.

**Fix.** The rest goes by the last batch's own trip, and ends a minute after the air is spare. Each alone is too little:

| the tester's storm, simulated | devices with a stamp exposed for over a minute: at 480 s | 540 s | 620 s |
| --- | --- | --- | --- |
| before | 10 | 9 | 6 |
| its own trip: a batch that timed out still rests ten minutes | 16 | 7 | 3 |
| a minute at most: a backlog goes at one batch a minute | 15 | 10 | 3 |
| both | 13 | 0 | 0 |

These are seeds 71 to 73, which were not tuned on. Each mine has one gateway. *Reports* counts the samples in which a device's oldest exposed stamp was over a minute old, from 120 s after the start or the storm.

| | reports, before | after | median mA, before | after | half-width at p99 in µs, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| the storm | 275, 297, 377 | 108, 114, 42 | 2.17, 2.18, 2.28 | 2.20, 2.21, 2.18 | | |
| no survey, 5 stamps a second | 50, 126, 90 | 1, 15, 28 | 1.45, 1.31, 1.24 | 1.46, 1.26, 1.33 | 46.5, 45.6, 46.7 | 45.9, 41.5, 46.9 |
| 20 m apart, 8 a second | 168, 202, 155 | 54, 78, 24 | 1.34, 1.46, 1.44 | 1.37, 1.45, 1.42 | 41.4, 44.2, 42.3 | 41.6, 44.8, 43.6 |
| one channel, 4 a second | 563, 670, 786 | 473, 489, 594 | 1.59, 1.60, 1.50 | 1.69, 1.74, 1.65 | 16.9, 15.3, 27.1 | 16.3, 14.9, 27.1 |

No exposure went unreported. Late stamps were the same, but for 41 against 38 in one storm.

**Cost.** A busy mine on one channel draws 6 to 10% more, as it now makes more of those copies.

**Still open (R1911).** On crowded air they wait, since [sending them there loses stamps](../../records/clear-of-a-fall.md#what-the-air-taught).

**Test.** `FarDebt.OfArchivedStampsIsPaidSoonAfterSlowAirHasCleared`, which needs both changes.
