# V3605: A disk's further files were owed for ever

Found by a tester (a model), on real daemons.

**How it showed.** Disks were collected, the archive lost that file, and the devices were read again while they ran. Sound stamps stayed in doubt.

**Cause.** The line for `store.db-journal` has no number, so it counted as a disk of its own, which no running device pays for.

**Fix.** A line with no number that follows another of the same folder is part of that reading.

**Tests.** `archive/running_devices_never_pay_for_their_disks.py`.
