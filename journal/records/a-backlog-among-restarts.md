# A backlog among restarts

Restarts stall a backlog because the mine then seeks its lease, and records stand back for that. Three ways to keep them moving gained nothing, so R1910 is open.

## The problem

An independent tester (a model) saw uploads stall for 150 s on sleeping radios, when devices beside a junction restarted after a heal.
`tests/bugs/records/_restarts_beside_a_backlog.toml` has just that: 36 devices, a cut of 90 s, and 19 restarts in two waves. These are seeds 1 and 2, with the time to an archive counted from the heal.

| | p50, s | p90, s | late stamps |
| --- | --- | --- | --- |
| no restarts | 28, 36 | 46, 58 | 0, 0 |
| restarts | 66, 74 | 96, 122 | 24, 56 |

## The mechanism

Every hop was traced in the same mine, with 16 alarms and one empty disk added. The cut heals at 150 s, and the waves come at 160 and 185 s.

| from, s | 150 | 170 | 190 | 200 | 220 | 230 |
| --- | --- | --- | --- | --- | --- | --- |
| devices that stand back for the time | 9% | 54% | 60% | 68% | 17% | 0 |
| a record's rest, in lengths of its frame (mean) | 6 | 65 | 57 | 109 | 24 | 1.2 |
| exposed entries archived, a second | 2.6 | 2.3 | 2.8 | 4.1 | 7.2 | 23 |

Each wave splits the group, the lease is in doubt, and the time's messages are kept waiting. [Records then rest 16 times as long](../air/budgets-for-late-traffic.md), on top of yielding to each rival that demands air for the time.
When that ends, the backlog is gone in about 30 s. So the stall lasts as long as the regrouping does.

## What was tried

These are seeds 1 to 3 of the traced mine. A seed moves by a factor of two with any change, so only a cure would have shown.

| | late stamps | p90 to an archive, s | slowest alarm, s |
| --- | --- | --- | --- |
| as it is | 24, 28, 36 | 101, 112, 114 | 11, 26, 21 |
| records stand back twice, not 16 times | 47, 16, 69 | 123, 107, 115 | 12, 36, 37 |
| on crowded air, each repeat of an alarm waits twice as long; and a lost log returns in the class of stamps | 49, 27, 60 | 105, 129, 138 | 11, 26, 27 |
| questions about journals wait for calm air; a lost log returns in the class of health; and no flood of alarms towards a lost gateway | 58, 11, 59 | 110, 86, 127 | 11, 25, 21 |

The last two rows each had several changes, which were not run apart since together they gained nothing. The patch is in [experiments/carrying](../../experiments/carrying/README.md).

## Wrong guesses

- That standing back wasted the air. With less of it the backlog was no quicker, alarms were slower, and more stamps were not issued: 11, 6 and 11, against 2, 6 and 4.
- That questions were the cause. They and their answers are about half of all hops after restarts, and two in five of those put to gateways are about journals. But the hops of that class did not fall when those waited.

## What is left

The cure is a group that outlasts restarts, or one that forms with fewer messages. In the simulator, the stamps that were slow to be issued were mostly on paused or restarting devices, so the tester's stamps in doubt are not explained.
