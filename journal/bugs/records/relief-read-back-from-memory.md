# Relief read back from memory, and from pages that were not on the disk

Found by an independent tester of the archive (a model).

## How it showed

A following mirror vouched for 6 stamps from its memory of a file that had rotted. Another tester (a model) moved an archive with `mv`, relieved a gateway and cut the power: 20 stamps were in neither archive.

## Cause

An open file was not read again while its date stood, and files that another program had written were never synced.

## Fix

A writer syncs each file when it first sees it, and all that gives a copy up uses [one proof](../../archive/one-proof.md). That includes `collect --free`, a gateway's own proof to a device, and migration, which had the same mistake.

## Test

`tests/bugs/archive/relief_reads_back_from_memory.py`, `tests/bugs/review/relief_trusts_a_copy_that_is_not_on_disk.py`.

## Cost

Up to three syncs for each segment when a writer starts. Proofs bypass the page cache.
