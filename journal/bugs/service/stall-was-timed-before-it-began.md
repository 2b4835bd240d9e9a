# A stalled archive was timed from before the gateway could see it

Found by CI, in one run of four of `stalled_archive_is_not_named`. The test was wrong.

**How it showed.** No `archive_failing` within 25 s. The gateway's log had no word of a stall either.

**Cause.** The case stalls syncs, and counted from the issue of a stamp in a mine that had only just started. A gateway notices a stall 12 to 17 s after a write of its own meets it, and has nothing to write until the stamp or the time arrives. In that run the time came after 27 s.

**Fix.** The 25 s now run from the first sync that stalls. That must itself come within 65 s, so the two together are the 90 s that the case first had.
