# A log that was half restored was called clear

Found by an independent tester of the core (a model).

**How it showed.** With no gateway, a sensor's log was coming back to an empty disk, which filled. Its holders never sent the older part on, and nobody reported it as exposed. A fall took 128 to 192 of 400 stamps.

**Cause.** The newest entries come back first. `Safety::first_owed` looked only at what was on the disk, so the issuer told its holders that all before those were clear.

**Fix.** An entry that is absent counts as owed, unless it was erased on an archive's word or two archives have it. That also covers entries that a bad sector took.

**Cost.** Holders go on answering for such a log, and ask the archives about it if the issuer is lost.

**Test.** `tests/bugs/records/half_restored_log_is_called_clear.py`
