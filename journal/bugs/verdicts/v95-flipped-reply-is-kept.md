# V95: flipped reply is kept

Found by an independent tester of the fixes (a model).

`collect` copies a countersignature that has a flipped bit, and a sound copy does not mend it.

`seal.cpp` checked only its form and digest, as the archive has no certificate to trust.

`seal --reply` now keeps the digest of the reply that it checked. One from an earlier release is checked against the certificates in it. A damaged reply is a fault, goes into no excerpt, and gives way to a sounder copy or to `--reply`.

I first meant to use only the reply's own certificates. A flipped bit in the topmost of them passes that, and a reply need carry none. So in a seal of an earlier release such damage shows only to OpenSSL, until `--reply` is given again.

Test: `tests/bugs/inquiry/flipped_reply_is_kept.py`, and `test_a_flipped_bit_is_a_fault_which_a_sound_copy_or_the_reply_mends` in `tests/inquiry/test_countersignature.py`.
