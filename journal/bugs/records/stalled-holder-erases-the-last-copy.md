# A holder whose disk had stalled erased the last copy

Found by an independent tester of the core (a model).

**How it showed.** A holder's disk hung during `collect --free`, and the archive was then lost. When the disk went on, the holder erased the last copy, though the issuer knew of the loss.

**Cause.** The age of a collector's word was checked only as it arrived.

**Fix.** A request that the disk takes over 8 s to answer voids every such word that is in hand. The issuer tells again what still holds. A deadline for the whole erase was rejected, as a long log takes minutes.

**Test.** `tests/bugs/records/stalled_holder_erases_the_last_copy.py`.
