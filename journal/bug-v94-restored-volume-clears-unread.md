# V94: restored volume clears unread

Found by an independent tester of the fixes (a model).

One volume that is put back from an older backup can clear `unread`, so the audit says SOUND with a stamp absent.

`unread.cpp` trusts the file `written`, which is not restored with the volume.

Open. `tests/bugs/inquiry/restored_volume_clears_unread.py` shows it.
