# A mirror on its own host took records into a hidden archive

Found by a tester that had not written the code (a model).

**How it showed.** Its archive had moved to a new disk. After one start without that disk, the archive had 0 of that day's 100 stamps.

**Cause.** The gateway compared the mirror's volume with its own root disk. `/etc/fstab` was read only when an archive was made.

**Fix.** The mirror's host looks, each time. See [confirmed keepers](../../archive/confirmed-keepers.md).

**Test.** `tests/bugs/storage/mirror_host_gives_to_its_hidden_archive.py`.
