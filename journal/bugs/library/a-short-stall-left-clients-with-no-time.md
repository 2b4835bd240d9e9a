# A short stall left clients with no time

Found by a model that ran new cases many times on a busy host.

## How it showed

In two of six runs of `one_server_looks_like_a_pause.py`, one `now()` had no interval, though no daemon had lost the time. Those runs did not log the reason, so this cause is the only one that was found, and is not proven.

## Cause

Before its clock turns, the daemon ends the published outlook at the turn, 20 ms ahead. It then worked the new outlook out. If it lost the processor during that work, clients were `unsynchronized` until it ran again.

## Fix

The new outlook is made first, and made again if that took too long. Only a reading of the counter now lies between the end and the new outlook. Having `now()` wait for the daemon would close that too, but it would then block on a paused one.

## Test

None is in CI, as a few instructions of the race remain. Eight daemons were stopped for 60 ms after each 0.4 ms of running, for a minute. Clients lost the time 8 and 6 times before, and once in four such runs after.

## Cost

None.
