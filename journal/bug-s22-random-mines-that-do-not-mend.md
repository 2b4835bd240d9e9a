# S22: random mines with channels that do not mend

Found by the sweep, once mines with channels had to mend again (X1).

Of the 200 fixed seeds, 52 and 88 fail as drawn. In 52, stamps are not issued, and on some builds there is no time at all, which looks like S1. In 88, some devices stay in
holdover for minutes, which looks like S3. Neither was traced. The fixes of S1 to S5 mended seeds 11, 118 and 179.

Open. `Sweep.DISABLED_OpenSeedsMend` shows it, and docs/sweep.md has the share of new seeds that fail.
