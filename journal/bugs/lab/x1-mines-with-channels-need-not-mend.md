# X1: mines with channels did not have to mend

Found by a reviewer of the tests (a model).

All 200 fixed seeds of the sweep once had to mend. When channels were added to the draw, the test took the one-channel version of each seed, and asked of mines with
channels only that no promise was broken, and only up to seed 60. The sanitized sweep printed `not_mended`, and passed. So the main radio could have no time at all,
and CI was green.

**Fix.** `Sweep.MinesWithChannelsKeepEveryPromiseAndMend` runs all of the 200 seeds that draw channels, and the one-channel versions still run too. The sanitized
sweep fails on any failure. Seeds that still failed were kept in a list that both read, as the open bug S22. They must still keep every promise
but those of service, and the test fails when one mends, so the list cannot go stale.

With only X4 mended, seeds 11, 52, 88, 118 and 179 failed. With the first fixes of the air, 52 and 88 did. Seed 11 failed again by
`13bd64c`, which merged the fixes of records, neighbours and eras: where it had never had a time, it now left a stamp unissued at 505 s. Which change did that was not traced, and later fixes mended it again. Any change to the device's timing redraws every mine's
luck, so which seeds are on the list says little: the share of new seeds that fail, in docs/sweep.md, is the measure.
