# V3106: An archive that 0.7 mended had no doubt

Found by a tester (a model), on real daemons.

**How it showed.** 0.7 mended an archive that had lost a device's accusations. This release gave that device's false stamp an order.

**Cause.** Its list has `mended` but no `owed`, and only `owed` cast a doubt.

**Fix.** Such a line owes every disk above it, and each gateway as far as the list says that it was read.

**Since then (V3608).** The list of a gateway's own archive, or of a mirror, does not say how far it had got, so those owed nothing. A tester showed a false order in a mirror. They now owe each gateway that was feeding them up to the date of the mending, or their newest note if that is earlier. That date is the host's, so it is only as good as the mine's clock is near it. At first a restored archive's doubt came back once its gateway had written a newer note, so a restore now pays up to that date.

**Cost.** A seal that 0.7 made after the mending does not have this doubt. The archive still bears it out, but a new bundle is cut under another root, and says why.

**Tests.** `inquiry/archive_that_0_7_mended_has_no_doubt.py`, `inquiry/gateways_archive_that_0_7_mended_has_no_doubt.py` and `inquiry/mirror_that_0_7_mended_has_no_doubt.py`.
