# A backup passed over records whose arrivals had rotted

Found by an independent tester of the operator's tools (a model).

**How it showed.** With one bad sector, the daily backup exited 0 and lacked 61 of 122 stamps.

**Cause.** What is new in a large archive was found from its order of arrival alone. Seals and the catalogue had the same fault.

**Fix.** If a damaged segment lacks an arrival that is asked for, all that it lists counts as new.

**Cost.** That segment is read again.

**Test.** `tests/bugs/archive/backup_passes_over_a_bad_order.py`.
