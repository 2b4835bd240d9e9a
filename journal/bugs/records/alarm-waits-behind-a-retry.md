# An alarm waited behind another program's retry

Found by an independent tester of the core (a model).

**How it showed.** While a log came back to an empty disk, an alarm with no key took 14 to 17 s.

**Cause.** No stamp may overtake one that was asked for over 20 s earlier, as an audit would call that one backdated. A search for a retry key can last 55 s.

**Fix.** An alarm ends the searches that it may not overtake, and their events are logged.

**Cost.** Such a retry may get a second stamp, which an inquiry folds into the first.

**Test.** `tests/bugs/records/alarm_waits_behind_a_retry.py`, and `RetryKey.ThatWaitsForASlowRestoreHoldsUpNoAlarm`. The case once passed without the fix, probably because a slow host made the restore hopeless, so that nothing waited. It now steers the restore's pace, and sees that the first request still waits. Without the fix, the alarm took 20 to 24 s in ten runs of ten.
