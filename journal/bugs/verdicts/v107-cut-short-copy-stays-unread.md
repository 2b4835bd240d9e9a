# V107: A whole copy does not clear one that was cut short

Found by a model, as what [the rule for unread sources](../../archive/decision-unread-parts.md) leaves.

Version 0.3 cleared such a volume or device by any later reading at its path, and an older backup passed for that. What is left of a short file can be the start of an older one too: a commit need change only the last pages.
So the choice is between a false SOUND and a needless NOT SOUND, and this is the second. The fault says what to do.
A tester of the fix (a model) added a store whose first page is lost: its keys are read through SQLite, which needs that page.

A device's store is locked exclusively, so SQLite's count of changes in its first page does not move with each commit, and the file that names its newest row is seldom synced. Neither dates a short copy.

A damaged store that was cut off in a commit, with a hot journal or a write-ahead log, is not bounded by its keys either. To take them from a recovered copy was built, and tried on 120 seeded cases of damage.
Where only the store was damaged, a whole copy then cleared all 35 faults. Where the journal or log was damaged too, an older disk cleared 16 of 18 with a stamp absent, as a damaged last commit looks like one that was never finished. It was undone.

The fix of V109 added a gateway's archive that has lost a device's folder, and one that a gateway of version 0.3 may still be adding to.

Open. `tests/bugs/inquiry/cut_short_copy_stays_unread.py` shows it.
