# Mount tables were misread

Found by a reviewer that had not written the code (a model).

**How it showed.** Records were retired onto a btrfs subvolume that `/etc/fstab` listed as a mount point. An overlay on memory was accepted if its path had a space.

**Cause.** Any change of device passed for a mount. The kernel's escapes were not undone. A failed call read as a lasting disk.

**Fix.** libmount reads both tables, `statx` says what is a mount, and a failed call refuses. Links in `/etc/fstab` are followed. The stored mark of a volume still ends at a subvolume, or keepers that 0.7 knew would be strangers.

**Cost.** The programs need libmount. The client library does not.

**Test.** `tests/bugs/storage/mount_tables_are_read_as_the_kernel_writes_them.py`.
