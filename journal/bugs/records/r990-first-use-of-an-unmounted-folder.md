# R990: records are given up to an unmounted folder on its first use

**Found by** an independent tester of the last fixes (a model).

**Showed** as exit 0 from `segments retire`, `collect --keep-days` and `collect --free`, with their files under an empty mount point.

**Cause.** The guard compares the folder's mount with the one that the same job noted last time. A first use has no note.

**Fix.** A new archive or shelf in an empty folder of the root disk is given nothing until it is confirmed: see [giving up a copy](../../archive/giving-up-a-copy.md).

**Test.** `tests/bugs/archive/new_job_gives_records_to_an_unmounted_disk.py`.
