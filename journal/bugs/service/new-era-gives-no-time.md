# A small mine had no time for three minutes after a new era

Found by the test `roster_live`, on a quiet machine. Forty more runs of the same programs passed.

**How it showed.** Three voters began era 1, and a fourth device was started as they restarted. Device 0 was not synchronized 180 s later. The logs said "too few voters are in reach", and one device sought a new group every 53 s.

**Cause.** Not the era. Members hold an invitation for three rounds, but one may be accepted for six seconds. A member that accepted late had all three lines, and joined alone.
The others' beacons still gave their counters, so the group seemed live until its lines ran out, 43 s later. Meanwhile the device was no orphan, and the others, who needed it for any datum of three, left it out.
It had shunned them by then, so it refused their invitations for 11 s more. The first that it then accepted had often lapsed too, and the cycle began again.

**Fix.** A member is an orphan once too few members follow the group to make a datum. This is the rule of [S464](s464-cut-off-pair.md), which held only for pairs.

Four simulated timekeepers in that layout, over 2,400 seeds, a third of them with 3 ms of jitter:

| | over 90 s to synchronize | worst |
| --- | --- | --- |
| before | 93 | over 200 s |
| after | 0 | 89 s |

With that jitter, up to 60 s go on measuring rates.

**Wrong guess.** That the fix of S464 had caused it. That fix only stopped short.

**Not tried.** Holding invitations for longer. A device holds one at a time, so the next would displace it, and a lost frame has the same effect.

**Test.** `Restart.NoMemberWaitsInAGroupThatTheOthersNeverJoined`
