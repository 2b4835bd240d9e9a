# V95: flipped reply is kept

Found by an independent tester of the fixes (a model).

`collect` copies a countersignature that has a flipped bit, and a sound copy does not mend it.

`seal.cpp` checks only its form and digest.

Open. `tests/bugs/inquiry/flipped_reply_is_kept.py` shows it.
