# V96: fast laptop leaves unread

Found by an independent tester of the fixes (a model).

A failed reading that a fast clock dated is not cleared by a later whole one, so a sound archive stays NOT SOUND.

Caused by a fix: `unread.cpp` ordered readings by the collectors' clocks.

No date is looked at now, by either verifier: see [the decision](../../archive/decision-unread-parts.md).

Test: `tests/bugs/inquiry/fast_laptop_leaves_unread.py`. In `tests/inquiry/test_unread.py` each `collect` has a clock that is up to nine days out.
