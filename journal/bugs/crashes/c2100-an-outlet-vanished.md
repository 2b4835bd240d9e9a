# C2100: an outlet vanished

**Open.** In one whole run of the tests, `mirror_skips_records_after_a_stall` could not pause the gateway's outlet, as no process had its number. The gateway had been paused less than a second before.

**What is known.** The gateway logs the end of its outlet just after it reaps it, and had logged nothing. It does not ignore SIGCHLD, and the kernel had noted no segmentation fault and no lack of memory. So either the gateway was paused between reaping and logging, or it was itself killed while paused, and its outlet followed it.

**Guesses that were not shown.** The outlet may die of a signal that leaves no trace as it reads a file in a commit. Or another test may have killed a process number that had been used again: two whole runs shared the host, which has only 32,768.

**Test.** That case now reports the gateway's exit status if the outlet is gone, which tells the two apart. Its marker excuses only that failure.
