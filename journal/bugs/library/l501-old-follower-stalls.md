# L501: A follower of 0.5 stalls after an upgrade

Found by an independent tester of the operator's tools (a model).

**How it showed.** In both of two runs, a running `events --follow` of 0.5 warned of damage, and gave no event or alarm until the open file was closed. None was lost.

**Cause.** It takes [the new open file](../../archive/whole-commits.md) for a damaged one, and runs on.

**Fix.** None was built, so it is open. The steps for upgrading say to restart such a follower.

**Test.** `archive/old_consumer_stalls_after_an_upgrade.py`, an expected failure.
