# Records were given up to a disk that was not mounted

Found by a model that read the operator's tools.

**How it showed.** `segments retire`, `collect --keep-days` and `collect --free` wrote under an empty mount point, and deleted their source. The disk then hid the only copy.

**Cause.** Only the mirror and the gateway remembered where their disks were mounted.

**Fix.** These three keep the same note. Also, `events` under `sudo` now leaves its index to the archive's owner.

**Cost.** A first run has no note to go by.

**Test.** `tests/bugs/archive/records_go_to_an_unmounted_disk.py`.
