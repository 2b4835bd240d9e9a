# A seal beside the daily backup spoilt it

Found by an independent tester of the operator's tools (a model).

**How it showed.** `collect` exited 0, and the backup was NOT SOUND.

**Cause.** It copied a seal that was made after it had read the records.

**Fix.** It copies only the seals that its reading shows. An archive with no folder of seals had shown any that came later, and now shows none.

**Test.** `tests/bugs/archive/seal_beside_a_backup_spoils_it.py`.
