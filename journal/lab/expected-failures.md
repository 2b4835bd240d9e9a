# Expected failures

Each open bug is one small file that names its test and its failure, and the known issues are written from those.

Each open bug needs a test that shows it, and a line in the README. Both must stay true as bugs are fixed.

| option | outcome |
| --- | --- |
| CTest's `WILL_FAIL` | No. A set-up that breaks would pass |
| A marker in each test, and a README written by hand | No. Nothing would keep the two alike |
| One list of all open bugs | No. Every fix would edit it, so fixes made side by side would conflict |
| One small file for each open bug, which names its test and a pattern of its failure; the README's table is written from them | Chosen |

A case says that the product is wrong only through `require`, so any other exception is a broken set-up, and fails. A case of an open bug that passes fails too, so that
a fix must delete the bug's file. Races are marked `sometimes`, and may pass. That is weaker, as a race that was mended by chance would stay listed, which is the safe side.
