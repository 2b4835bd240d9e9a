# A follower of a next archive forgot the retired first tries

Found by an independent tester of the clients (a model).

**How it showed.** It got a retry as a new event with no caution, where a later consumer got one.

**Cause.** A batch with no keyed stamp was passed over, though it had rows of absent tries.

**Fix.** Those count as keys.

**Cost.** None.

**Test.** `tests/bugs/clients/follower_of_a_next_archive_forgets_first_tries.py`.
