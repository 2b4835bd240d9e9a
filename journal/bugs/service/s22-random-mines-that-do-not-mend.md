# S22: random mines with channels that do not mend

Found by the sweep, once mines with channels had to mend again (X1).

Of the 200 fixed seeds, 52 and 88 failed as drawn, and so did 14 of 1,500 others. We logged every frame of six.

| seeds | cause | now |
| --- | --- | --- |
| 88 | Both channels for beacons had faded on a link | mended with S3 |
| 52, and others on two channels | Plain loss was taken for a crowd | 52 is mended with S1, but is near its limit |
| 9910379, 9910565, 9910249 | One channel of 250 kbit/s, a dozen neighbours or interference at twice the range. Half of the long frames collide. Lost beacons bring greetings, introductions and votes, which drown more | open |

## Tried on one channel

Three or four seeds of two mines each; single runs differ a great deal.

| change | result |
| --- | --- |
| greet one neighbour in four rounds while the air is strained (kept) | of ten hard seeds, 8 failed before and 7 after |
| ask before a long frame, in cells (kept), measured with two changes to the window | a time on four seeds of four, against two |
| votes and news wait two or four times as long | no time on nearly every seed |
| stamps wait less | no time on most seeds |
| keep quiet once 30 or 40% of the air is heard in use | no better: frames that collide are not heard |
| shorter bursts, and wider lots | no better |

Seed 118 passed before the fixes of S1, failed after them together with those of the time, and passes again since S63's. Such mines are at the edge, and any change can tip one.

All of the first 200 seeds now mend. Of the 18 others that had failed, 13 still do: seven only leave a stamp unissued. No new seeds were drawn.

Open. `Sweep.DISABLED_OpenSeedsMend` shows it, and docs/sweep.md has the share of new seeds that fail.

All 200 fixed seeds must now mend, and the expected failure uses four others. That is partly luck: as the air and the timekeeper changed, 52, 118, 179 and 14 each failed on
some build and passed on a later one, and 118 and 14 had passed before those changes. Of 24 other seeds that had failed on earlier builds, 19 still did.

## A second look

On 600 new seeds, 5 failed, so the share had not grown. The commonest cause was not the air at all: see [S90](s90-no-stamps-below-zero.md).

Nearly all the rest have one or two slow channels, and interference that reaches further than a sender can sense. Such a mine has two states. In the bad one it has no lease, so votes go by two carriers and news is
repeated, and those drown the beacons that a lease needs. Single runs say nothing, so we drew each setting at random for each run, on five hard mines without faults, and fitted the effects.
Each row is from 130 to 300 runs, in points of percentage, with one standard error.

| change | time synchronized | stamps not issued |
| --- | --- | --- |
| frames that waited for the sweep start at random after it (kept) | +3 ± 3, +1 ± 4 | -7 ± 3, -1 ± 3 |
| an answer narrows the window to 80%, not 60% | +12 ± 4, +14 ± 4, +17 ± 5 | +1, +2, -5 |
| the same, only while the time is in unrest | +8 ± 6 | -6 ± 4 |
| a failure widens it by half, not a quarter | +7 ± 4, +6 ± 3 | 0, +7 |
| stamps wait half as long | -11 ± 4 | -1 ± 2 |
| bulk rests three times as long | +5 ± 4, +3 ± 3 | -3 ± 2 |
| ten slots kept clear of beacons, not six | -1 ± 4 | +6 ± 2 |
| a rest after each message for all | -7 ± 3 | +4 ± 3 |
| an aside goes to each of up to eight readers | -9 ± 3 | +10 ± 3 |
| votes never go by two carriers | +7 ± 4 | -4 ± 3 |

The slower window is the one clear gain, and we could not keep it. Always on, it left 37% of `records_are_prompt.toml` in time, against all. Only in unrest, a fall beside a busy gateway lost 79 old stamps
on eight seeds, against 27 without it. That count has a long tail, but a loss is worse than holdover.

On two channels, stamps now wait a tenth of the window, not a quarter. The worst p99 of twelve seeds went from 3.4 to 2.3 s, and the mean from 1.96 to 1.87.

## A third look

In seed 9910379 a device hears six or seven beacons in a round, and opens two. It has a dozen partners, and a turn serves four or five. One loss then lets a link lapse, and the long echoes that follow leave room for fewer.
We drew six settings at random for each of 253 runs, on five hard mines without faults. The standard errors are 2.8 and 1.4 points.

| change | time synchronized | stamps not issued |
| --- | --- | --- |
| take no more partners to find a second | -2 | +1 |
| a crowd begins at 9 neighbours, not 13 | +5 | -4 |
| a link lapses after 7 rounds, not 6 | +2 | -3 |
| on strained air, one greeting in 24 rounds, not 4 | +1 | -2 |
| no more beacons out of turn in unrest than in calm | +1 | -5 |
| one turn in 10 introduces, not one in 4 | -7 | 0 |

Those mines are synchronized for 3 to 77% of the time, so none of these mends them. The best would change every junction on one channel. None was kept.
