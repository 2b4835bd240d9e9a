# `--within-m` and `--place` left out a sensor that was there

Found by an independent tester of the inquiry (a model), twice. One was a fault of the fix for moved sensors.

**How it showed.** An alarm 5 m from a blast was not listed, with exit 0: once after a merge, and once when a move had been signed before it was made.

**Cause.** Sites were taken from the newest roster's own line, and each ended when the next was signed.

**Fix.** They are also taken from every merged branch, and from the roster that each stamp in the span names.

**Cost.** `--within-m` reads the span's entries twice.

**Test.** `tests/bugs/inquiry/merge_forgets_where_a_device_was.py` and `move_signed_ahead_hides_a_neighbour.py`.
