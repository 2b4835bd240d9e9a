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

**Still open.** A log that needs over 55 s even so. A longer wait would keep every later stamp of that device unlogged, as none may overtake a request by over 20 s. The cure is for holders to find entries by key, which needs a new request.

**Test.** `RetryKey.IsFoundThoughABacklogLeavesNoSpareAir`.
