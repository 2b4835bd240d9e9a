# C2100: an outlet vanished

**No bug of the product.** In two whole runs of the tests, `mirror_skips_records_after_a_stall` could not pause the gateway's outlet, as no process had its number.

**Cause.** The shell that had started the tests ended while the case had a process stopped. The kernel sends SIGHUP to a process group that is orphaned with a stopped member, and the outlet died of that. Both failures match that shell's end to within 2 s. Of 20 copies whose shell was ended, 18 failed the same way, with the signal logged.

**Wrong guesses.** We first blamed a signal in a read of the archive, and then a process number that another test had used again. We also gave the case an expected failure before the cause was known, under which it could skip its real check. That is undone, and the case is as it was.

**Cure.** Start a long run of the tests in a session of its own, as with `setsid`.
