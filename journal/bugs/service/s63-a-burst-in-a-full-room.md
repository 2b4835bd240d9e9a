# S63: A burst in a full room costs the lease

Found by an independent tester of the time (a model), in the fixes of S1 and S4, before they were released.

## How it showed

Forty-one sleepers on one channel, with queued frames, each asked for ten stamps. Minutes later they were in holdover, and nine new stamps in ten were not issued. Before those fixes they kept their lease.

## Cause

There were several. The room counted as packed, which halved the time for messages. Longer stays, more tries and eight partners, which help on several channels, all added frames to the one.

## Fix

A room is packed only from 44% of the slots. On one channel a device that is not packed stays, tries and chooses as little as it did before.

| on three or four seeds | lease kept | stamps not issued, of about 100 |
| --- | --- | --- |
| before the fixes of S1 and S4 | all | 0 to 1 |
| with them | none | 82 to 101 |
| packed, without the wait for room (of about 80) | all | 12 to 47 |
| not packed, eight partners | two of four | 0 to 81 |
| not packed, six partners (chosen) | all | 0 to 23 |

Without the wait for room, sixty get no time. Sixty also fare better when packed from 40%, but that takes in this room.

## The rest of it

More stamps stayed in doubt than before: 0, 3, 8 and 23 of about 100. A log of every frame and its fate showed three causes.

- Three questions in ten found their receiver asleep. A queued frame waits for the air, and a cell stayed open for 0.6 ms. It now stays open for twice the usual wait.
- While the group formed, asides for all took a third of the air, as each of 41 devices told each line three times. A crowd on few channels no longer repeats them.
- After a crowd, an issuer could pause until its stamp was in doubt: see [S93](s93-pause-outlasts-the-stamp.md).

| four or five seeds | stamps not issued | first time after, s |
| --- | --- | --- |
| before | 0 to 23 | 65 to 258 |
| cells that wait twice the usual time | 0 to 3; one seed lost its lease | 65 to 258 |
| four times | 0 to 4; two lost it | 65 to 258 |
| twice, and busy air counts as strained | 0 to 2 | 44 to 83 |
| twice, and no repeats (chosen) | 0 to 1 | 49 to 83 |

Those counts include stamps asked in a run's last seconds. With all three fixes, and 20 s to finish, one stamp of about 1,250 on twelve seeds is not issued.

Letting stamps wait a quarter of the window halved their longest waits here, but costs hidden senders their lease (S22). Insisting as a tunnel does, and eight partners, changed little.

## Cost

The room's median current is about 2.1 mA, where it was 1.9 and 1.7 in the last release. Its slowest stamps take 6 to 15 s, against 3 to 4 s in that release.

## Test

`tests/bugs/radio/burst_in_a_full_room.toml`, `stamps_in_a_full_room.py` and `NeighbourTable.NoOneNeighbourChoosesHowLongACellStaysOpen`
