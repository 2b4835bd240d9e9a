# R230: The background check read from memory

Found by an independent tester of the core (a model).

## How it showed

A page went bad on both holders' disks. After two passes neither had mended it, and a blackout lost the stamp.

## Cause

A small store fits in SQLite's cache and the kernel's.

## Fix

Both caches are dropped every 100 s, which is less than the rest between two passes.

## Test

`tests/bugs/records/scrub_reads_only_memory.py`. It puts the date of the file back, as a bad sector does not change that.

## Cost

The pages in use are read again every 100 s.
