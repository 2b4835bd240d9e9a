# `timeline` exited 0 though a replaced gateway's old unit was never read

Found by a tester of the operator's tools (a model).

**How it showed.** A fall buried a gateway, and a new unit replaced it. The fall's timeline lacked a stamp that only the old unit had. It warned, but exited 0, where 0.7 exited 1.

**Cause.** A unit that may have run on is owed to no known end. If it was never read, that is all time, by which the report knew a gateway that the archive is not meant to have.

**Fix.** The report also goes by the finding's words, which an excerpt keeps.

**Test.** `fleet/unread_old_unit_passes_a_timeline.py`.
