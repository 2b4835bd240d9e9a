# S924: A full device whose index had lost its root gave no time

Found by a tester (a model), and long put down to the host's load.

**Cause.** Every row is found through that page, and the disk had no room to salvage the store. So no read succeeded, and the device never learnt what it had saved.

**Fix.** While neither end of the index can be reached, reads go through the table, which is whole. Writes fail as on any full disk, until there is room to salvage.

To salvage into memory was weighed, and not built: a store can be larger than a device's memory.

**Cost.** Each such read goes through the whole store. That was not timed on a large one. Nothing can be erased meanwhile, so another file must go. A bad page lower in the index still fails the reads that need it.

**Test.** `FullDisk.EveryRowIsReadInOrderThoughTheRootOfTheIndexIsBad`, and `tests/bugs/records/bad_root_page_on_a_full_disk.py`.
