# V93: empty disk clears unread

Found by an independent tester of the fixes (a model).

Reading a device's empty replacement disk can clear the `unread` fault of its old disk, so the audit says SOUND with a stamp absent.

Caused by a fix: `unread.cpp` joined any later reading of that number with the spans of an earlier one, and did not count the copies that the disk held.

A failed reading now lists what the archive lacks of it, and only those entries clear it: see [the decision](../../archive/decision-unread-parts.md).

Test: `tests/bugs/inquiry/empty_disk_clears_unread.py`, and `tests/inquiry/test_unread.py`.
