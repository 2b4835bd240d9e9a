# The summary of an hour denied a split

Found by a tester that had not written the code (a model).

**How it showed.** `--summary` of 67 minutes, with a split of two, said "Sides: one".

**Cause.** It looked at 32 instants, to save memory, though it read every trail anyway.

**Fix.** It looks at every round, with four bytes for each device in each, 1,024 rounds at a time. Sampling wherever rows are in holdover would have missed a split that is shorter than a lease. Two devices that shared a number before a merge also joined the sides, and are now told apart by their starts.

**Test.** `test_splits.py`. The merge has none.
