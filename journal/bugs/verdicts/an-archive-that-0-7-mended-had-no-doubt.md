# V3106: An archive that 0.7 mended had no doubt

Found by a tester (a model), on real daemons.

**How it showed.** 0.7 mended an archive that had lost a device's accusations. This release gave that device's false stamp an order.

**Cause.** Its list has `mended` but no `owed`, and only `owed` cast a doubt.

**Fix.** Such a line owes every disk above it, and each gateway as far as the list says that it was read.

**What is left.** The list of a gateway's own archive, or of a mirror, does not say how far it had got when 0.7 mended it. Those still go by their gaps.

**Tests.** `inquiry/archive_that_0_7_mended_has_no_doubt.py`.
