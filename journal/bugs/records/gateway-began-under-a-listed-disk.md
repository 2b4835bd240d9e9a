# A gateway began its archive under a disk that was not mounted

Found by a tester that had not written the code (a model).

**How it showed.** With `collector_key`, 20 of 20 stamps were erased on every device, and the disk then hid the only copy.

**Cause.** A gateway took any first archive for meant.

**Fix.** It waits for any disk that `/etc/fstab` lists above its archive.

**Cost.** To go on without a dead disk, the operator must also take its line out.

**Test.** `tests/bugs/storage/gateway_begins_under_a_listed_disk.py`.
