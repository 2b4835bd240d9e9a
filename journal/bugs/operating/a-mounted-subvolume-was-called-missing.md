# A mounted subvolume was called missing

Found by a tester of the operator's tools (a model), in a fix of this release.

**How it showed.** With `@` at `/` and `@/var` at `/var`, a gateway on btrfs archived nothing, and said that `/var` was not mounted.

**Cause.** A mount that shows its parent's own folder was taken for systemd's bind of a bare mount point. A nested subvolume that is mounted where it lies has the same device and root.

**Fix.** It counts as the disk if it is a whole subvolume, and the one that the line of `/etc/fstab` names, by path or by number.

**Test.** `tests/bugs/storage/gateway_refuses_a_mounted_subvolume.py`.
