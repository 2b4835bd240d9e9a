# A restore left out an accusation

Found by an independent tester of the operator's tools (a model).

**How it showed.** After a bad sector and a restore, a flagged device's false stamp passed `verify`.

**Cause.** An earlier fix had a restore pass over all retired places. But retiring repeats accusations in a later segment, and that one had rotted.

**Fix.** A restore also takes the accusations among those places, and each journal's last entry.

**Cost.** It reads the backup's retired journals.

**Test.** `tests/bugs/inquiry/restore_leaves_out_an_accusation.py`.
