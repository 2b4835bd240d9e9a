# Python took every row for a possible retry

Found by a tester of the clients (a model).

**How it showed.** `meshtime.timeline` gave `no_later_than` as the text `'0'`, which is true.

**Cause.** The column was new, and was missing from the list of flags.

**Fix.** It is listed.

**Test.** `clients/python_takes_every_row_for_a_possible_retry.py`.
