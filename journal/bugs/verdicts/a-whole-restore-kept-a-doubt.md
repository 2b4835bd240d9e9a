# V3102: A complete restore left sound stamps in doubt

Found by a tester (a model), on real daemons.

**How it showed.** An old file that was backed up was lost, and the disks had been collected since. After a restore both archives had every item, and doubted each stamp with no vigil.

**Cause.** Every reading was owed, whichever file was harmed, and the backup had only the earlier ones.

**Fix.** Damage costs nothing if the command ends with every entry that the damaged segments list. See [the rule](../../archive/what-a-mended-archive-is-owed.md#what-counts-as-payment).

**Tests.** `archive/restored_archive_doubts_sound_stamps.py`, which restores both before and after the next backup.
