# V3601: A retired accusation stood for its lost repeat

Found by a tester (a model), on real daemons.

**How it showed.** Accusations outlast retiring in a later file. That was lost, and the next `collect` of anything ended the doubt.

**Cause.** Damage was made good if the archive had every entry of the lost file, and retired entries counted as had.

**Fix.** The journal entries of a damaged segment must be here, and not merely retired. And while anything is owed, a disk that has erased retired journals pays nothing, as those may be the accusations.

**Cost.** With such disks, it takes a backup, or attaching the retired segments before they are read, to end the debt.

**Tests.** `inquiry/retired_accusations_end_the_doubt_of_damage.py`.
