# A gateway that lost its archive forgot whom it may give to

Found by a tester that had not written the code (a model).

**How it showed.** A trial with another key, or an old copy that had once been confirmed, then took all 100 stamps.

**Cause.** The notes of keepers and mirrors were only in the archive, and confirmations had no date.

**Fix.** The notes are in the gateway's folder too, and an earlier confirmation gives way to a later. See [confirmed keepers](../../archive/confirmed-keepers.md).

**Test.** `tests/bugs/storage/trial_empties_a_gateway_with_a_new_archive.py` and `tests/bugs/storage/new_gateway_gives_to_a_confirmed_old_copy.py`.
