# The miniSEED recorder held its last record for good, and lost it to a signal

Found by a tester that had not written the code (a model). A digitizer sent five records and fell silent, as after a fall. The file had four, and the fifth was lost when the recorder was stopped.

**Cause.** The wait of 10 s was counted in samples, so it never ended without them. No signal was handled. The fixer found the same in three more places: a record that was not yet full, the records queued behind a daemon that hangs, and the readings that `gas_monitor.py` had read but not saved.

**Fix.** Both waits go by the host's clock. Below 30 Hz they are three records long, or no record would see its next timestamp. SIGTERM, SIGINT and SIGHUP end the input after the whole lines that the pipe holds. A half line is dropped, as it may be half a number. A call to the daemon waits 5 s, and after one that fails the daemon is left alone for as long, so the queue drains. The gas monitor saves what it has read, and tries once for its stamps.

**Tests.** `host/miniseed_holds_records_for_good.py` and `tests/instruments/unproven_samples.py`.
