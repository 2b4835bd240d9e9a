# A second restore of a large archive took nothing

Found by the archive's drawn histories, at seed 2, and by an independent tester of the operator's tools (a model).

**How it showed.** `collect ARCHIVE BACKUP` exited 0 with no new record, after a bad sector, or after the shelf of a retired segment was damaged.

**Cause.** It went on from where it had last read the backup. A backup was known only by its files' names, which one that `collect` made does not share.

**Fix.** `is_backup_of` also goes by the list of sources. A restore checks all of the archive's files, and reads the whole backup if anything is retired. A first try took each for the other's backup after a restore, and would have made every daily backup a full one.

**Cost.** A restore brings back whatever the archive had retired and the backup has, as it always did for a small one.

**Test.** `tests/bugs/archive/second_restore_skips_what_is_retired.py` and `collected_backup_mends_only_once.py`.
