# The promises of 0.5, checked from outside

Eleven storms on 0.5 found no wrong interval or lost record, and three failed in other ways.

**Status:** A measurement of its day.

[Each promise has its check](../../tests/promises/README.md). These are the results on the final code, with seeds that nothing was tuned on.

## What the judge had missed

[Storms](storms.md) passed, but reading their judge against the manual showed why that meant too little.

| hole | now |
| --- | --- |
| Any lost disk in the last three minutes excused every earlier stamp in a fall. That also hid falls in which `collect` had refused an empty folder, and gathered nothing | a disk is copied before it is spoilt, and excuses only what it held |
| `copies` was the device's word | records are counted on each frozen disk |
| Nothing judged `status`, `wait`, `mine`, `trace`, widths, relief or retirement | all are |
| An answer's bracket on daemons was about 170 us, wider than its interval | the narrowest of three reads, which is 2 us |

## What it found

Thirty-four storms ran on 4544e5d2 and three later builds, and 19 on the final two.

| find | outcome |
| --- | --- |
| After `reconcile`, retiring segments made a sound archive `NOT SOUND` | fixed |
| So did retiring all of them | fixed |
| `collect` exited 1 for any archive that `events` had read | fixed |
| An alarm that came just before a blackout never showed on a third gateway | fixed |
| A daemon that restarted in a second was shown as running twice for 240 s. The cause in its test comes from reading the code | open, O204 |
| A split with no quorum, and restarts, left 96 ms, and still 28 ms after 240 s of calm. A split alone does not | open, S205 |
| In 32 sleepers with a junction, four vehicles and no gateway, no stamp was ever called clear. Devices still reported them as exposed after six minutes, though they outlasted every fall tried | undiagnosed, with no test. Sleeping seed 6003 |
| Sleepers that restart around a cut can lack half of their neighbours three minutes after the heal. An old disk then stayed short of 11 stamps, which holders and archives had | no test. Sleeping seed 417 |
| For about 2 s on an emptied disk, `status` shows nothing exposed or restoring | seen on 4544e5d2. The judge allows 12 s |
| After a restart, `answers_at` was up to 18 times as wide as the answer had been, in 3 of 47 tries | seen on 4544e5d2. The intervals were right |

Two earlier bundles, of seeds 12 and 28, had failed the second verifier. With programs and verifier both from 4544e5d2, those seeds pass, also with all 6,006 events bundled. No bundle has failed since. Mixed builds remain the likely cause, as the failed bundles were not examined.

## The final runs

Each is `tests/promises/run --seed N --calm-s 260 --with control_room`, with these additions. Widths are the p99 of group half-widths in calm, on a crowded host.

| commit | seed | adds | devices | intervals | stamps | us | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c538c090 | 5004 | relief era | 32 | 21,579 | 4,356 | 485 | **O204** |
| | 5006 | rotation relief | 32 | 22,194 | 3,962 | 548 | passes |
| | 5010 | relief junction | 44 | 18,793 | 4,504 | 336 | passes |
| | 5012 | era rotation | 28 | 18,126 | 4,611 | 332 | passes |
| | 5007, sleeping | vehicles rotation | 30 | 32,899 | 2,517 | 39 | passes |
| | 5011, sleeping | relief liars vehicles | 29 | 23,802 | 2,141 | 35 | passes |
| fd2e3492 | 6001 | relief | 32 | 26,034 | 2,024 | 278 | **S205** |
| | 6002 | junction | 35 | 26,025 | 2,614 | 333 | passes |
| | 6006 | relief rotation | 24 | 25,436 | 4,873 | 262 | passes |
| | 6003, sleeping | junction vehicles | 36 | 31,991 | 2,231 | 37 | **fails**: no breach, but nothing is called clear |
| | 6004, sleeping | relief liars | 24 | 26,400 | 1,639 | 40 | passes |

**Eight more, on c538c090, failed while they ran at low priority under a load average of up to 270.** Seeds 5002 and 5005 never finished. Seeds 5001, 5003, 5004, 5007, 5008 and 5009 failed checks of service:
stamps not issued, pages that lapsed within an assurance, late alarms, and devices shown as silent. Their 120,107 intervals and 15,388 stamps had none that was wrong or lost. Only 5004 and 5007 were run again, as above, and those failures did not recur.

| promise | judged in the eleven runs, under 323 faults | verdict |
| --- | --- | --- |
| 1, 2, 3, 5: the time | 273,279 intervals, 6,782 assurances | holds |
| 4: records, copies and retries | 35,472 stamps, 3,589 asked again | holds |
| 4: falls, and saying so | 7,416 called clear, 17,790 statuses | no false `clear`, hidden exposure or late stamp in calm; but see seed 6003 |
| readings and alarms | 12,092 and 1,190 | hold |
| the stream, mirrors, relief and retirement | 30,775 events; 16,987 stamps given up by gateways | hold |
| orders and gaps | 34,592, of which 21,966 by links | hold |
| inquiries and both verifiers | 22 bundles; 438 of 440 traced, and none contradicted | hold |
| the control room | 1,671 views, 302 GOs | no false GO; **one false clone** |
| 6: liars | two storms, and the witness's drill on fd2e3492, seed 6007 | holds |
| 7: service | | stamping holds; **once too slow to narrow** |

## Not checked

- All that [the list](../../tests/promises/README.md) leaves to other tests, such as revocation, upgrades, wrong feeds, loops and scale.
- The 200 us on daemons, which no run here met. The host's delay cannot be told from the product's.
- Errors of under about 0.3 ms on sleepers, where a request usually took 7 ms. Only the drill has exact instants.
- Gateways giving records up on the sleeping radio, as the lab's have no `keep_days`; and power cuts at a mirror, where a kill loses no unsynced write.
- The 60 s of promise 4 during faults, or near the radio's capacity.
