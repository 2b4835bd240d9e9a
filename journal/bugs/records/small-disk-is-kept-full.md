# A small disk was kept full of archived stamps

Found by an independent tester of the records (a model).

## How it showed

A sensor with 40 MiB had 108 KiB free, and refused an alarm behind a cut.

## Cause

The reserve was no more than the bytes lent to others.

## Fix

It goes by all the records on the disk.

## Test

`tests/bugs/records/disk_is_kept_full_of_archived_stamps.py`.

## Cost

A small disk keeps about a third fewer archived entries.
