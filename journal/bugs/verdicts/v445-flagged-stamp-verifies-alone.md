# V445: A flagged stamp verifies by itself

Found by an independent tester of the manual's admissions (a model).

**How it showed.** With no archive and no receipts, `verify` exits 0 for a stamp that is 10 s out. It says that this is the issuer's word, and that flags were not checked.

**Cause.** The flag comes after the record is signed. The record is byte for byte what a sound device would have signed 10 s earlier.

**Fix.** None is possible from the record. Another exit code would refuse every sound record that has no receipts, which promise 4 says must verify. Open.

**Test.** `tests/bugs/suspects/flagged_stamp_verifies_alone.py`. It used to race the neighbours' beacons, and now stamps behind the cut. Its receipts then refute it, where before they gave only a caution. It failed in ten runs of ten, side by side under load.
