# A hung archive read as healthy for 37 s

Found in a browser, by a tester that had not written the code (a model).

**How it showed.** With every call to the archive's disk blocked, the page stayed green for 37 s while nothing was archived.

**Cause.** One limit of 30 s did two jobs: it sent the mine's records elsewhere, and it told the control room. The first is costly and should wait. The second costs nothing.

**Fix.** After 12 s without a step, the gateway reports `archive_failing`, and `status` gives the cause. Devices still turn away after 30. An idle writer takes a step each 3 s, so a step of under 9 s is never reported.

Having the device count its unanswered batches was the other way. It could not give the cause, would miss a disk that hangs while no record comes, and would need its own guard against a pause of the daemon.

**Test.** `host/stalled_archive_is_not_named.py` now allows 25 s, where it allowed 90.
