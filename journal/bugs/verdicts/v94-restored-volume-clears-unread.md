# V94: restored volume clears unread

Found by an independent tester of the fixes (a model).

One volume that is put back from an older backup can clear `unread`, so the audit says SOUND with a stamp absent.

`unread.cpp` trusted the file `written`, which is not restored with the volume.

The fault now lists what the volume held, and only those entries clear it: see [the decision](../../archive/decision-unread-parts.md). The file `written` is gone.

Test: `tests/bugs/inquiry/restored_volume_clears_unread.py`, and `tests/inquiry/test_unread.py`.
