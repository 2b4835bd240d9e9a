# V16: `collect` passed over disks in silence

Found by an independent tester who followed other projects' bug reports (a model).

## How it showed

Disks that were closed, mounted whole or compressed gave 0 of 10 events, with exit 0.

## Cause

Errors of listing were dropped, and so was whatever was not recognised. An absent `store.db` read as an empty one.

## Fix

A whole disk is searched. In a folder of disks, each closed or barren folder and each packed file is named, and the exit is 1. These are not entered in the
archive's sources, where a folder of photographs would be a fault for good; the audit already says whose disks are missing.

## Test

`tests/inquiry/test_coverage.py`: `test_what_gives_no_source_is_named`.
