# A gateway did not wait for a mirror in its first reading

Found by a tester that had not written the code (a model).

**How it showed.** The earlier of two mirrors lacked 2,404 of 2,745 stamps, which the gateway had retired.

**Cause.** A mirror was noted only at the archive's end, and with the count that was about to be sent.

**Fix.** It is noted from its first question, for what it says is stored. A gap that it could not read holds that back.

**Cost.** A mirror of 0.7 that runs once is credited a run late.

**Test.** `tests/bugs/storage/gateway_forgets_a_mirror_in_its_first_reading.py`.
