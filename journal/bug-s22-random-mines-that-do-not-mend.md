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
