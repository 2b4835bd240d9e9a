# O13: a gateway wrote into an archive under its disk's mount point

Found by an independent tester of the operator's tools (a model). With the disk unmounted, 10 of 10 stamps went into an older archive that the disk
had hidden.

## Cause

The noted mount point was compared only if there was no archive.

## Fix

The gateway also waits when the noted mount point is no longer one. A disk that is newly mounted over the archive is taken.

## Test

`tests/bugs/host/archive_disk_unmounted.py`.

## Cost

Moving an archive off its own disk, to the same path, needs `archive-mount` deleted, as the warning says.
