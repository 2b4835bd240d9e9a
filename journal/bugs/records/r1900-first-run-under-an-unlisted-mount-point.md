# R1900: A first run gave records to a mount point that nothing listed

Found by a tester that had not written the code (a model).

**How it showed.** The job exited 0, and the disk then hid the only copy. So could a mount point that was off the root disk, or a container's volume.

**Cause.** Any first keeper was accepted unless it looked bare. It was wrongly called impossible to fix.

**Fix.** See [confirmed keepers](../../archive/confirmed-keepers.md). A killed `retire` now leaves nothing to confirm either, as it makes no folder.

**Cost.** One command before the first job.

**Test.** `tests/bugs/storage/unlisted_mount_point_is_given_to.py` and `tests/bugs/storage/killed_retire_spoils_its_shelf.py`.
