# A merge lost the dates of keys and places

Found by a tester of the operator's tools (a model). All showed only in a merge from the other branch's folder.

| how it showed | cause | fix | test in `tests/bugs/fleet` |
| --- | --- | --- | --- |
| A gateway whose key had been rotated counted as a replaced unit, so `timeline` exited 1 for good | The merge began the new key and ended the old at one instant, which is how a new unit is told | Both keep their branch's dates, but never one that has yet to come | `merge_takes_a_rotation_for_a_new_unit.py` |
| A gateway that had been replaced seemed to be so only at the merge, and a timeline that lacked its old unit exited 0 | The same | The same | `merge_hides_a_replaced_gateways_end.py` |
| A stamp was at "face 5 (entered later)" before the merge, and at plain "workshop" after it | A correction counts for stamps of lower versions. It was signed again before the merge, at a lower version than the stamp's on its branch | It is signed again after the merge too, which is above all of that branch's versions. So are the places that followed it | `merge_drops_a_corrected_place.py` |

**Weighed, and not built.** Have readers take places from merged branches. That changes both verifiers, and the verdicts of bundles that exist.

**Left.** A merge that is already signed is not mended. If both branches have moved a device, the other's corrections are dropped with its place, of which the merge warns. A gateway that the other branch retired is owed until the merge's date. Setting an era aside signs corrections only before its merge.
