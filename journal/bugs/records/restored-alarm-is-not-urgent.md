# An alarm that came back to an empty disk was no longer urgent

Found by an independent tester of the core (a model).

**How it showed.** It was called delivered, but the gateway beyond a cut cable lacked it seven minutes later.

**Cause.** Only new entries were marked urgent. The holders stood by, as their issuer was alive.

**Fix.** Alarms that come back are urgent until the archives say that they have them. At most 128 of a log are at once, newest first, as a log may hold years of them.

**Cost.** After a lost disk, some old alarms may be sent again ahead of other records.

**Tests.** `tests/bugs/records/restored_alarm_is_no_longer_urgent.py`, and `ArchiveDebt.AnAlarmThatHasComeBackToAnEmptyDiskStillCrossesACutCable`.
