# A new gateway's note stood for the unit that it replaced

Found by an independent tester of unsteady tests (a model).

**How it showed.** Once in three runs, `audit` said SOUND with a buried gateway unread.

**Cause.** Units were told apart by comparing a note's mesh time with the authority's date. If the mine's clock was behind, the new unit's first note fell before its own admission, and its archive passed for the old unit's. The first guess blamed only the 30 s of slack, and had the case sleep 31 s.

**Fix.** A new unit notes no time before its admission. The slack is gone too, for replaced and ended gateways: their archive counts as read to the end only if it has that update itself, or goes on under the new unit.

**Cost.** A mirror stops reading a gateway that is ended, so its archive is incomplete for those last seconds until that gateway's is collected. A new unit counts as unread for as long as the mine's clock is behind its admission.

**Test.** `tests/bugs/fleet/replaced_gateway_counts_as_read.py` now puts the authority 20 s ahead. It failed 3 of 3 runs without the fix.
