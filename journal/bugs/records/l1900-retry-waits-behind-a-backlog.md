# L1900: A retry's log came back behind every backlog

Found by an independent tester (a model): 42 entries took four minutes to return to an empty disk, and a retry was stamped again.

**Cause.** Once its head is confirmed, a log returns in the lowest class. Behind a backlog, answers come after their request has timed out, and three of those give the holder up.

**Fix.** While a search for a key waits, the first 256 entries return in the class of stamps.

| class of the first 128 entries, in a simulated backlog | 73 to 95 entries were back within, s (sampled each 10 s) |
| --- | --- |
| bulk | 43, 50, 46 |
| health | 32, 43, 17 |
| stamps | 32, 32, 33 |

Those runs hurried every lost log, and two seeds of three had more late stamps. So only a waiting client does that now.

**A log that needs over 55 s even so** still got a second stamp. A longer wait would keep every later stamp of that device unlogged, as none may overtake a request by over 20 s. So the search ends as before, but the device then signs nothing, and answers "in doubt". That holds up nobody else.

We had thought that holders must find entries by key, which needs a new request. It would be quicker, but is not needed to be right.

**Cost.** While a log returns, a keyed event with no capture of this start is not logged, even a new one. That lasts at most an hour. A liar that claims lost entries, and supplies none, can cause ten minutes of it. An alarm is signed regardless, and marked.

**A second stamp beside both holders**, after a doubt on a full disk and a restart, was seen once and never replayed. Scripted with holders whose answers do not get through, it has this same cause. With the disk still full, it was already refused. Its other half, after `collect --free` and an empty disk, is by design if all copies were erased: those stamps are marked.

**Test.** `RetryKey.IsFoundThoughABacklogLeavesNoSpareAir`, `IsFoundInALogThatTakesMinutesToComeBack` and `IsNotSignedAgainWhileItsHoldersAreTooBusyToReturnIt`.
