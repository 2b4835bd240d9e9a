# R2810: Freeing can leave one copy

Found by reading, and now shown on daemons. It is open.

**Cause.** `collect --free` frees only what a gateway has too, so there are two archives. A mine with no gateway has only the collector's.

| option | why not |
| --- | --- |
| treat its stamps as unsent | `--free` would then free nothing until a disk is half full, and `--free-unsent` would leave the same one copy |
| free only what a backup has | [Built](../../../experiments/last-copies/README.md), with a second archive as an argument. The case passes when there is no backup, as nothing is freed. But then neither is a full device: in `freed_holder_fills_again.py` the holder kept all its 2.1 MB, and all 20 new stamps were issued with one copy. A visitor with one laptop is the only relief that such a mine has, so this trades a loss that takes the laptop for one that takes any device |
| a fresher word | The loss a minute after the erasing is the same as that a minute before |

**Rot in a backup** is the same kind. Each `collect` reads a thirtieth of a large one again for each day, as reading 61 TB daily is beyond a disk. It prints the age of the oldest reading, and now advises `audit --full` before that is the only copy.

**Test.** `tests/bugs/records/freeing_leaves_one_copy.py`, an expected failure.
