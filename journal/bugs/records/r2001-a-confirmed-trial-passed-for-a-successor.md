# R2001: A trial that was confirmed once passed for the mirror's successor

Found by testers of the operator's tools (models), but for the copy, which reading found. Each way, a trial with the mine's key emptied the gateway, and the real mirror got 0 of 100 stamps.

Every new archive is told to run `segments confirm`, so one confirmation cannot also mean "the earlier archive is finished". Four ways still let it.

| the trial | cause | fix |
| --- | --- | --- |
| has the real one's path, as in a container | any keeper at a known path succeeded those before it | it must be on their disk and mount too, or be confirmed again |
| runs on a `cp -a` of the real archive | a confirmed copy took its original's line, and so its place in the gateway's list | until it is confirmed again, gateways know it by its own identity |
| runs 0.8, and the gateway 0.7 | to 0.7, any confirmed archive stands for all of its key's | one that is confirmed once is sent as 0.7's plain kind |
| runs 0.7, and the gateway 0.8 | it tells no dates, which read as "confirmed again, just now" | such a mirror succeeds nobody. Nor does a confirmation that 0.7 wrote count as a second |

**A wrong first fix** looked only at the keeper itself. A drawn life moved twice and then restored, and the gateway waited for the first disk's archive. So the note says who was confirmed again, and one that is restored in its place succeeds the same ones.

**Weighed, and not built.** Let a copy at the same path take over at once, as that is how a disk is replaced. But a container on a snapshot of the volume looks just the same, and a wait costs less than a loss.

**Cost.** After a move to another disk, the gateway keeps its records up to 30 days longer, and the mirror says so, until the operator confirms again. A restore in place needs nothing.

**Tests.** In `tests/bugs/storage`: `confirmed_trial_in_a_container_empties_the_gateway.py`, `trial_empties_a_gateway_during_an_upgrade.py` and `trial_of_0_7_empties_an_upgraded_gateway.py`. Four earlier cases that move a mirror's archive now confirm it twice.
