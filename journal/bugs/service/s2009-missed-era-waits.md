# S2009: A device that missed an era waits 36 s

Fixed for a daemon whose host has not rebooted. Found by a tester that had not written the code (a model).

**How it showed.** A daemon that was stopped while a new era began had no time for 36 s after its start. One that missed none has it in under 25.

**Cause.** An era may begin up to 30 s behind the last. A device whose disk shows no time in this one waits that out.

**The wrong turn.** It was first left open. Take a device that stopped before the era began, and one that ran on behind a cut until a moment ago, and then got the first one's disk from a backup. They read the same, and the second would go back by up to 30 s. So a new field seemed needed, for how far behind the era began.

**Fix.** The two need not be told apart. However old the disk, its recall and a counter that has run on since bound what the last era's time can be now. The device waits only for that, and for the lead that its clock was allowed. That needs the era just before, no sign of a pause or a fault of the counter, and no neighbour of another era.

After a reboot the wait stays, as time must not go back with an old disk and a wrong calendar together. The device gives no time meanwhile, and is well within the promised 240 s.

**Test.** `Restart.ADaemonThatMissedAnEraWaitsOnlyForWhatTheLastCanHaveReached`, which took 34.5 s without the fix, and `time/device_that_missed_an_era_waits_37_s.py`.
