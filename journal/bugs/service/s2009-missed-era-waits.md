# S2009: A device that missed an era waits 36 s

Open. Found by a tester that had not written the code (a model).

**How it showed.** A daemon that was stopped while a new era began had no time for 36 s after its start. One that missed none has it in under 25.

**Cause.** An era may begin up to 30 s behind the last. A device whose disk shows no time in this one waits that out.

**Why it stays.** Take a device that stopped before the era began, and one that ran on behind a cut until a moment ago, and then got the first one's disk from a backup. They read the same, and the second would go back by up to 30 s. Neighbours say only that the era is not further behind than that, so their word waives nothing. A new field for how far behind it began would, and was not built.

**Test.** `time/device_that_missed_an_era_waits_37_s.py`, an expected failure.
