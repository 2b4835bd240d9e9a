# V3101: Freed disks ended the doubt of damage

Found by a tester (a model), on real daemons.

**How it showed.** After `collect --free`, the archive lost that file. The emptied disks were collected again, and a false stamp was no longer in doubt.

**Cause.** Any reading with no problem paid a disk's debt, whatever the disk had erased.

**Fix.** `collect` holds the journal entries that a disk's index calls erased or lost against the archive. If it lacks any, the reading is marked `erased` and pays nothing. See [the rule](../../archive/what-a-mended-archive-is-owed.md#what-counts-as-payment).

**Tests.** `inquiry/freed_disks_end_the_doubt_of_damage.py`.
