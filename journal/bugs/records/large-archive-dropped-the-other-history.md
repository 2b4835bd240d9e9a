# After a merge, `collect` never took what it had refused

Found by an independent tester of the operator's tools (a model).

**How it showed.** A large archive was collected during a fork, and again after the merge. The second run exited 0, and left out 18 of 20 stamps.

**Cause.** The first saved how far it had read, though it had refused the other history's entries.

**Fix.** That note holds only until the archive's roster has merged another branch. This also voids a note that 0.5 saved so.

**Cost.** Each large source is read through once after a merge.

**Test.** `tests/bugs/archive/large_archive_drops_the_other_history.py`.
