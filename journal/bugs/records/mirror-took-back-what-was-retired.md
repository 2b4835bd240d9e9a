# A mirror took back all that it had retired

Found by an independent tester of the operator's tools (a model).

**How it showed.** After a mending, or the upgrade from 0.5, a disk that was sized for the days kept filled, and got no new stamp.

**Cause.** The mirror reads its gateways again then, and looked for what it has only in attached segments.

**Fix.** While it catches up, it drops each pack that it can read back from the shelf, unless that has an accusation. To go by retired places alone would be quicker, but would drop a fork or a late receipt.

**Cost.** A pack with anything new comes whole. So does everything, if the shelf is not mounted.

**Test.** `tests/bugs/archive/mirror_brings_back_all_that_was_retired.py`.
