# V502: Two archives together still lacked records

Found by an independent tester of the archive (a model).

**How it showed.** A finished archive and the next, collected into one, said that they lacked retired records.

**Cause.** The lack was stored as a conclusion, with only a digest of its places. All mirrors' lines also have one name, so by reading, an older archive that was collected last would have cleared a true lack.

**Fix.** The places and their time are rows `X`. What is still lacking, and until when, is worked out from those.

**Test.** `tests/bugs/archive/two_archives_together_stay_incomplete.py`, which also skips a month.
