# O391: A capture is wider after a restart

Found by an independent tester of clients' records under faults (a model).

**How it showed.** A capture from before a restart of its daemon was up to 3.2 times as wide in calm, and 70 times in a storm. The C header promises it "as tight as it was then".

**Cause.** By the tester's reading of 0.5, the evidence that is kept across the restart is that of 4 s later.

**Fix.** Not tried, so it is open.

**Test.** `recorder/capture_is_wider_after_a_restart.py`, an expected failure.
