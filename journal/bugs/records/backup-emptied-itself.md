# The manual's backup emptied itself

Found by an independent tester of the manual's admissions (a model).

## How it showed

The archive's disk died and left an empty mount point. The daily lines deleted all 50 stamps from the backup, and exited 0.

## Cause

`rsync --delete`.

## Fix

The backup is made by `collect`, which only adds, and now goes on taking over the seals of an archive that it backs up. `audit && rsync` would not do: a mirror begins a new, sound archive on an empty disk.

## Test

`tests/bugs/suspects/daily_backup_deletes_itself.py`, `tests/bugs/archive/manual_restores_a_lost_archive.py`.

## Cost

The backup checks each new signature, and has cursors of its own.
