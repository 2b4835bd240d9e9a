# V96: fast laptop leaves unread

Found by an independent tester of the fixes (a model).

A failed reading that a fast clock dated is not cleared by a later whole one, so a sound archive stays NOT SOUND.

Caused by a fix: `unread.cpp` orders readings by the collectors' clocks.

Open. `tests/bugs/inquiry/fast_laptop_leaves_unread.py` shows it.
