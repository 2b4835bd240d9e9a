# V97: fast laptop and two receipts

Found by an independent tester of the fixes (a model).

After a revocation from a computer whose clock is fast, the device's later record verifies, with a caution, if two cut-off neighbours sign for it.

`roster_seat_commands.cpp` corrects when the revocation takes effect, but not the date of signing.

Open. `tests/bugs/inquiry/fast_laptop_and_two_receipts.py` shows it.
