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

## What is left

More stamps stay in doubt than before. We did not find which change does that. Fifty had no time before; packed, they had one on some trials, and lost it or many stamps in the burst.

## Test

`tests/bugs/radio/burst_in_a_full_room.toml`. Open: `stamps_in_a_full_room.py`
