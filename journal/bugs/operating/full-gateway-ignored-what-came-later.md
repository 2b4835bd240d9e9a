# A full gateway could not be relieved by what came after it filled

Found by a tester that had not written the code (a model).

**How it showed.** It ignored a new `keep_days`, refused a new collector, and waited for a mirror that had everything.

**Cause.** The outlet learnt each of those from a file that the full disk would not take.

**Fix.** It has them in memory: settings from its command line, rosters from the daemon, and mirrors from their questions.

**Cost.** After a restart on a full disk, earlier mirrors must ask once more.

**Test.** `tests/bugs/storage/full_gateway_ignores_keep_days.py` and `tests/bugs/storage/full_gateway_refuses_a_new_collector.py` and `tests/bugs/storage/full_gateway_waits_for_a_mirror_that_has_all.py`.
