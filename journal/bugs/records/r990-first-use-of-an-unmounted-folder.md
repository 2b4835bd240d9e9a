# R990: records are given up to an unmounted folder on its first use

**Found by** an independent tester of the last fixes (a model).

**Showed** as exit 0 from `segments retire`, `collect --keep-days` and `collect --free`, with their files under an empty mount point.

**Cause.** The guard compares the folder's mount with the one that the same job noted last time. A first use has no note.

**Fix.** A new archive or shelf in an empty folder of the root disk is given nothing until it is confirmed: see [giving up a copy](../../archive/giving-up-a-copy.md).

A mount point that holds other files is known by `/etc/fstab`. That only ever adds a doubt: identities still decide the rest. At first it missed a shelf that was the mount point itself, as any folder with files and no identity was taken for a shelf of 0.6. One that is in no table and is not empty is like any other folder (R1900). To doubt every folder of the root disk would refuse the commonest sound set-up.

**Tests.** `tests/bugs/archive/new_job_gives_records_to_an_unmounted_disk.py`, and in `tests/bugs/storage`, `mount_point_with_other_files_is_given_to.py` and `unlisted_mount_point_is_given_to.py`.
