# V15: `collect` left out a gateway's archive

Found by three independent testers (models).

## How it showed

The documented command took 0 of the 20 stamps that survived only there, and said that all was read in full.

## Cause

It looked one level below each folder that was named.

## Fix

It searches at any depth, inside devices' folders and an archive's `damaged` too.

## Test

`tests/inquiry/test_coverage.py`: `test_every_source_under_a_folder_of_disks_is_read`.
