# R990: records are given up to an unmounted folder on its first use

**Found by** an independent tester of the last fixes (a model).

**Showed** as exit 0 from `segments retire`, `collect --keep-days` and `collect --free`, with their files under an empty mount point.

**Cause.** The guard compares the folder's mount with the one that the same job noted last time. A first use has no note.

**Open.** No fix was tried. `tests/bugs/archive/new_job_gives_records_to_an_unmounted_disk.py` shows it.
