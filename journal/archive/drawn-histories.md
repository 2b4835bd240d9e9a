# Drawn histories of an archive

Whole programs play drawn histories on a disk that knows what was synced, which found five faults that scripts had missed.

Each bug of erasing, skipping or tearing had a script, and each script had one order of events. The rules needed a test that draws the order.

| option | for and against |
| --- | --- |
| in one process, on `archive::Store` | It can stop at each system call. But most deletions are decided above that, by two programs. Kept for the store, in `upkeep_test.cpp` and `interleaving_test.cpp` |
| whole programs on a tmpfs | Built first. It could not lose an unsynced write, and one warning excused a consumer for good |
| **whole programs on a disk that knows what was synced** | Chosen: `tests/stream/histories.py`. A history of 50 steps takes 10 to 16 s of processor, besides its daemons |

A copy counts only if it outlasts both a cut that keeps every unsynced name and one that keeps none, so an early deletion is caught with no cut at that instant. A segment that a mirror has released counts as gone already. A third of the seeds meet no damage, and must end whole with no command refused.

Version 0.5 fails 9 of seeds 1 to 30. The code that had passed every script failed 14 of 96, which led to five fixes: a lost end that was mended into silence, a lack that a restore brought back, the list of a retired segment, the shelf of a lost archive, and an `attach` that stopped early. None was a deletion of a last copy.

I first took two failures for such deletions. The test had not synced its own bad sector.

The daemons' timing is not drawn, so a seed repeats its steps but not its bytes. `KEEP=FOLDER` saves the disks of a failure.

## What it does not cure

- **A retry that arrives before its first try** is streamed as the event. A device with an empty disk and no holder in reach looks like a new one, to itself and to the archive. The only sound caution would be on every keyed stamp with no capture.
- **A mirror's key that has never met its mine** has nothing to check an answer against. To refuse would end every first run without `--roster` or `--authority`, so it warns and remembers.
