# R5: No far copy near a busy gateway

Found by a reviewer of the records (a model).

## How it showed

A fall of 20 devices, 4 to 8 hops from an overloaded gateway, lost 185 to 287 stamps that were over 60 s old.

## Cause

Within 8 hops of a busy gateway no far copy was made, as the gateway was to take the entries instead.

## Fix

What a busy gateway has not taken gets one far copy, in the other direction, with no wait for the gateway and no rest between batches. Where that way
ended a hop short or more, none was made. [Far copies first](#far-copies-first) and [Records before receipts](#records-before-receipts) have what came after.

Far copies take the air that the backlog needs. Each row adds to the one before. The wait is the longest for an archive in
`Surface.AGatewayAtHalfItsCapacityClearsABacklog`, over four or five seeds. That test allows 800 s.

| tried | old stamps lost, by seed | longest wait |
| --- | --- | --- |
| no far copy | 185 to 287 | 514 to 714 s |
| copy whatever the gateway has not taken | 107 | 750 to 978 s |
| once, away from the gateway, and not at a dead end | 17, 48, 5 | 548 to 728 s |
| with no rest between batches | 1, 0, 0 | 629 to 735 s |
| and no wait for the gateway | 0, 0, 0 | 605 to 757 s |

Sending them in the class of health did little (43, 97). At six times a gateway's capacity, in `BusyRadio`, 27 devices' reports were overdue at some
time, against 1 with no far copies. None was called dead, but two of the variants tried did call some so.

At a dead end, the copy was then tried towards the gateway, as the only way out. These are five seeds each:

| tried | old stamps lost at the dead end | longest wait |
| --- | --- | --- |
| no such copy | about 500 | 544 to 799 s |
| copy again what stopped a hop short | 360 to 621 | 848 to 897 s |
| or two hops short | 320 to 509 | 803 to 906 s |

It hardly helps, as any copy must cross the same stretch of tunnel as the uploads. The 20 devices make 2.7 stamps a second, and such a tunnel was seen to carry
about 1.5 to its gateway. Only a faster radio, or entries that take less air, can cure that. Resting longer between far copies, holding back those of archived
entries, and leaving out checkpoints left the longest wait at 603 to 901 s over ten seeds.

Once uploads rested less (S21), `fall_near_a_busy_gateway.py` lost 18. On crowded air one way had ended short in the middle of the tunnel, and two devices took that
for a dead end, and made no far copy again. A side on which an earlier copy went the whole way is now no dead end.

| tried | old stamps lost | archived in 120 s, in `records_are_prompt.toml` |
| --- | --- | --- |
| a dead end takes two short ways in a row | 0 | 81%, as true dead ends send more |
| not if that very first hop has led the whole way | 20 | over 97% |
| nor if one on that side has (kept) | 0 | 99.9% |
| and two batches at once | 11 | 99.0% |

Those are one seed each, of nine variants in all, so chance has a share in the choice. A far copy can take 90 s on such air, and other seeds still lose old
stamps: up to 25 with the first row, in five seeds of twelve.

## Far copies first

A trace of every batch showed that the air was not yet the limit. Uploads stood 60 to 110 s in queues, and far copies waited among them. Devices near the gateway sent far copies
of entries that were archived already. Those at a dead end tried it again with every other batch, and some counted two short copies on one side as the best that could be had. So:

- While a far copy takes over 5 s and uploads are behind, those rest. Archived entries rest for 20 round trips.
- A device remembers which side ends short, and a second try always goes the other way.
- Near a gateway a lost batch is given up after about 20 s, not 60, and the next takes a detour.
- Uploads take the furthest relay, so that neighbours' records go side by side.

Each row is old stamps lost, at the dead end for three to ten seeds, and mid-tunnel as seeds of twenty that lost any. The backlog is the longest wait in the surface's test, which allows 800 s.
The last column is a tunnel of 30 at two stamps a second, which its gateway can take, after a burst: the share that was archived in 120 s. The radio changed meanwhile.

| tried | dead end | mid-tunnel | backlog, s | within capacity |
| --- | --- | --- | --- | --- |
| before | 420 to 573 | 6 | 413 to 546 | 91 to 98% |
| all but the rest of the uploads | 270 to 415 | 7 | | 92% |
| uploads rest at 5 s, without limit | 0 to 55 | | | 56 to 57%, and some never |
| at 8 s | 0 to 8 | 0 | 552 to 874 | 62%, for good |
| only behind full batches | 4 to 94 | | | 86% |
| at 8 s, for 5 minutes, then while they keep up | 41 to 182 | 3, and 6 with the shorter patience | 427 to 814 | 76 to 85% |
| for 5 to 15 minutes, and no copy towards a gateway within five hops | 77 to 548 | 1 | 452 to 591 | 74 to 83% |
| the same at 5 s (kept) | 85 to 554 | 1 | 540 to 593 | 70 to 81% |

So the dead end can be cured, but only by giving far copies nearly all of its air. They then keep each other slow at a load that the gateway could take, and records stop
reaching it. The kept rule lets uploads return. It halves the loss at the dead end on most seeds, and **the bug stays open there**.

Batches three times as large made more fail, and lost 156 to 373. Putting far copies ahead in the relays' queues changed little. A rest in proportion to the upload's own round trip lost 100 to 260.

## Records before receipts

That rest of the uploads is gone again. It made records late (S21), and an independent tester of the core (a model) showed that it kept itself going beside an idle gateway (R149).

A count of the bytes showed another way. An uploaded entry of one stamp takes 360 bytes, of which its receipts are 170, and a sleeper's far copy leaves those out anyway. So on slow air the upload leaves them out too,
and serves as the far copy. The archive's own answer says which entries lack receipts, so nothing more is saved on the disk, and nothing is erased before they are there.

Each row is old stamps lost at the dead end, at four stamps a second, by seed. The last column is entries that still owe their receipts at the end of `records_are_prompt.toml`, of about 1,400.

| tried | dead end | owed at a load that fits |
| --- | --- | --- |
| before | 57 to 629 on ten seeds, mean 202 | 30, 66 |
| never any receipts, and no far copy within 8 hops, as a bound | 0, 0, 0 | all |
| bare only behind a backlog, and far copies as before | 222, 281, 301 | |
| bare after a trip of 4 s, and the whole entry again later | 0, 0, 2, 26, 15 | 835, 874: they never catch up |
| the same, but whole if it has a far copy | 23, 17, 52, 71, 3 | 814, 876 |
| only the receipts follow; no far copy within 8 hops | 44, 0, 5 | 204 to 312 |
| and no rest after one lost batch, and entries gather for 12 s | 0 on five seeds | |
| and a lost batch is given up in half the time | 54, 131, 23, 43, 0 | |
| far copies again, after 40 s | 22, 136, 149, 221, 7, with that shorter patience | |
| far copies at once from 4 to 8 hops, and only outward; uploads that have one rest by their own wait | 13, 14, 49, 0, 0 | 367 after 30 minutes |
| and entries gather for 16 s, and receipts for 20 at most (kept) | none on 12 seeds of 20, and 1 to 82 on the rest; mean 8 | |

We took the far copies for the cure, and at a dead end they were most of the trouble: those of devices within three hops crossed the very tunnel that the others needed. They are still needed beyond what bare uploads can carry.

| load, stamps a second | place | lost before | lost after |
| --- | --- | --- | --- |
| 3 | dead end | up to 34, on 4 seeds of 10 | 2, on 1 of 10 |
| 4 | mid-tunnel | 1, on 1 of 10 | none, on 20 |
| 6 | mid-tunnel | 16, on 1 of 10 | up to 16, on 3 of 10 |
| 6 | dead end | 814 to 1,046, on 3 | 424 to 843, on 20 |

The third row looked like a regression, so it was run again on seeds 1 to 40. It is chance: before, 15 seeds lost old stamps, 205 in all and up to 57. After, 12 did, 141 in all and up to 44.

Four a second is about what that tunnel carries with no receipts at all, and a trace of a bad seed showed trips of 50 to 90 s with hardly a far copy on the air. **So the bug stays open** at and beyond that load. What is left of an entry is its signature,
its digest and its evidence.

A trace of the mid-tunnel losses showed devices that took themselves for a dead end for a minute or two, as their relay of the moment was the next post or on the wrong side.
Taking the gateway's side from the furthest neighbour that is nearer to it gained nothing sure, and was not kept. The far copies that it adds slow the others.

| seeds that lose old stamps, and how many in all | as it is | with that |
| --- | --- | --- |
| dead end, four a second | 33 of 70: 945, and up to 171 | 25 of 70: 598, and up to 147 |
| mid-tunnel, six a second | 12 of 40: 141 | 14 of 24: 130 |

Three ways to lose receipts were closed before it was used. Better receipts for an entry that has two go with the whole entry, as no answer would show that they are missing. A holder sends whole entries, which may be forks. Receipts that a
full archive leaves out stay owed.

## Test

`tests/bugs/records/fall_near_a_busy_gateway.py`, `falls_at_a_dead_end_take_few.py`, `receipts_follow_their_record.py` and `records_go_ahead_of_receipts.toml`, and in `src/device/log`, `Upload.OnSlowAirAnEntryGoesAheadOfItsReceipts` and the three that follow it.
What was left is in `fall_near_a_busy_gateway_and_dead_end.py`, which passes now, so the open bug has `fall_near_a_swamped_gateway.py`. At its four stamps a second, one more byte in an unrelated message turned its seed from passing to failing. So it takes five seeds, and then six stamps a second.

## Cost

This is `working-district.toml`, in the release and with all of this version's fixes but the last few, so the radio's are in it too. Far copies were then still
hurried from any distance.

| seed | bytes a second | archived in 120 s | median current, mA | stamp wait, p99, ms |
| --- | --- | --- | --- | --- |
| 601 | 415, 455 | 74%, 73% | 0.91, 0.94 | 937, 1,098 |
| 602 | 409, 445 | 83%, 78% | 0.88, 0.93 | 913, 961 |
| 603 | 422, 452 | 93%, 84% | 0.90, 0.95 | 914, 1,152 |

For 100 devices on mains, after five minutes without their gateway, the longest wait for the archive went from 676 s to 904. Hurrying only within 8 hops made it 716.

This is the same scenario just before and after far copies were put first.

| seed | archived in 120 s | median current, mA | stamp wait, p99, ms |
| --- | --- | --- | --- |
| 701 | 73%, 76% | 0.94, 0.95 | 955, 976 |
| 702 | 75%, 70% | 0.96, 0.96 | 970, 930 |
| 703 | 73%, 62% | 0.93, 0.94 | 949, 989 |

With records before receipts, those seeds have 94%, 92% and 82% archived in 120 s, 0.94, 0.95 and 0.93 mA, and waits of 936, 921 and 987 ms. The price is in the witnesses. In a variant close to the one kept, about 10,000 entries
still owed the archive something at the end, nearly all only their receipts, where 4,300 had owed everything. At a load that just fits, p99 of the wait for the archive is 85 to 104 s, and was 43 to 73.
