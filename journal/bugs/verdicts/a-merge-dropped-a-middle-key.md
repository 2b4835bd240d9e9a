# V3105: A merge hid a buried gateway whose key had been rotated

Found by a tester (a model), on real daemons.

**How it showed.** After a merge from an old backup of the authority's folder, a timeline of the fall lacked a stamp and exited 0.

**Cause.** The merge took only live keys. Without the middle one, no key ended just as the next began, which is what shows a new unit.

**Fix.** It first signs again each key that began and ended on the other branch, with both dates.

**Since then.** That stopped where this branch had given the device a key of its own, or the other had revoked it. If this one has only rotated the old unit's key, that key now ends when the new unit began. The first try ended any key of this branch's, which would shut out a new unit of its own. Where both have replaced the unit, both keys still stay live. A revocation covers all of a device's keys, so those before it are signed again too.

**Tests.** `fleet/merge_hides_the_end_of_a_rotated_gateway.py` and `Merge.KeepsKeysThatBeganAndEndedOnTheOtherBranch`, and `Merge.ShowsANewUnit...`.
