# Collecting a backup did not mend an archive

Found by an independent tester of the archive (a model).

## How it showed

A large archive was mended only once, and a small one stayed `INCOMPLETE`.

## Cause

A large archive's own files were not read. The backup's lines of how far each gateway was read were dropped as repeats.

## Fix

An archive is read through when the source is its backup. Those lines are listed anew after a loss.

## Test

`tests/bugs/archive/backup_mends_only_once.py`, `tests/bugs/archive/mended_archive_stays_incomplete.py`.

## Cost

That reading.
