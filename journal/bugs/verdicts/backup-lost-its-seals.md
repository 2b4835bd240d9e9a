# A backup or a restored archive took no seals

Found while 0.6 was being made, after [`collect` became the way to back up](../records/backup-emptied-itself.md). Who first saw it was not recorded.

**How it showed.** A backup that was begun before the archive's first seal never took any. If the mirror ran before a lost archive was restored, its old seals did not come back.

**Cause.** `collect` judged by the seals on both sides whether one archive was a copy of the other. An existing archive with no seals gave it nothing to go by.

**Fix.** It also goes by their lists of sources. Seals are taken over if the source was filled from this archive, or if this one has read nothing but through the source and a mirror.

**Test.** `archive/early_backup_never_gets_seals.py` and `archive/restore_after_the_mirror_drops_seals.py`.
