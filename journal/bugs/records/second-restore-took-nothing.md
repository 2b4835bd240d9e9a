# A second restore of a large archive took nothing

Found by the archive's drawn histories, at seed 2, and by an independent tester of the operator's tools (a model).

**How it showed.** `collect ARCHIVE BACKUP` exited 0 with no new record, after a bad sector, or after the shelf of a retired segment was damaged.

**Cause.** It went on from where it had last read the backup. A backup was known only by its files' names, which one that `collect` made does not share.

**Fix.** `is_backup_of` also goes by the list of sources. A restore checks all of the archive's files, and its shelf. It brings back a retired segment only if that is damaged there. It used to bring back all of them, which filled a disk that was sized for the days kept. A first try took each for the other's backup after a restore, and would have made every daily backup a full one.

**Cost.** A restore reads the whole shelf, if that is mounted.

**Test.** `tests/bugs/archive/second_restore_skips_what_is_retired.py` and `collected_backup_mends_only_once.py` and `mending_brings_back_all_that_was_retired.py`.
