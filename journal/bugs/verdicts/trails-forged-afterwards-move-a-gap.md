# V190: Trails that were forged afterwards gave a tight, wrong gap

Found by a reviewer of the inquiry (a model).

**How it showed.** Two sound devices stamp a blast. Later both rewrite their journals, each to name a link to the other. `compare` missed the true gap by about 25 us, with no doubt raised.

**Cause.** The gap by trails was the answer, wherever it was the narrowest. It assumes that journals are honest until they are archived. The design assumes only that few devices are faulty at a time, and nothing in the journals can show two that bear each other out.

**Fix.** The gap, the order and every claim of a timeline now rest on stamps and notes alone. The gap by trails stands beside them, with what it assumes. Trails still choose the order of the rows, which proves nothing.

**Cost.** Nearby stamps that are under about 200 us apart are `cannot tell` again, as in 0.4, and a program that wants the tight gap must read `with_trails_*`. That gap can still be forged, and says so.

**Later.** The gap with trails now ignores a link between devices that the authority's survey puts apart, in both verifiers. That mends this case. It goes by the entry's own roster, so moving a device changes no past gap, and by the newest if that one lacks either device, as a forger could name an old one. Bundles of 0.5 are checked as before.

Asking for a third device that names both ends would need no survey, but only takes one more forger, so it was not built. No rule can stop neighbours that rewrite their journals in turn: they can sign exactly what they would have logged with another offset between their counters. That, and mines with no survey, stay open.

**Test.** `tests/bugs/inquiry/a_link_forged_at_both_ends.py`. `trails_forged_in_turn.py` and `test_pairs.py` hold the gap with trails to their old limits. `gap_with_trails_forged_at_both_ends.py` forges that gap.

**Since then.** A mine with no survey now [gets no such gap](../../archive/one-verdict-for-every-reader.md).
