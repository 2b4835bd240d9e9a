# V3103: Collecting a damaged archive with its backup doubted sound stamps

Found by a tester (a model), on real daemons.

**How it showed.** One command took both into a new archive, which doubted its stamp. Two commands did not.

**Cause.** Each source was joined to the list as it had been before the command.

**Fix.** `Settlement` works out the debt once, when all the sources are in.

**Tests.** `archive/one_collect_of_archive_and_backup_doubts_stamps.py`.
