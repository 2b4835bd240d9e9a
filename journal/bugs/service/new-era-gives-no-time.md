# A small mine had no time for three minutes after a new era

Found by the test `roster_live`, on a quiet machine. The same programs had passed it in the run before.

**How it showed.** Three voters began era 1, and a fourth device was started as they restarted. Device 0 was not synchronized 180 s later. The logs said "too few voters are in reach", and a new group was sought about every 53 s.

**Cause.** Not known, nor whether 0.5 has it.

**Fix.** Open, and not yet tried.

**Test.** `lose_the_quorum` in `tests/roster/live_test.py`, in some runs.
