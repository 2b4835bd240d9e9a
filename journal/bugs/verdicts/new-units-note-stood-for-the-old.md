# A new gateway's note stood for the unit that it replaced

Found by an independent tester of unsteady tests (a model).

**How it showed.** Once in three runs, `audit` said SOUND with a buried gateway unread.

**Cause.** Units were told apart by comparing a note's mesh time with the authority's date. If the mine's clock was behind, the new unit's first note fell before its own admission, and its archive passed for the old unit's. The first guess blamed only the 30 s of slack, and had the case sleep 31 s.

**Fix.** A new unit notes no time before its admission. The slack is gone too, for replaced gateways: their archive counts as read to the end only if it has that update itself, or goes on under the new unit.

A tester of the fix (a model) found two more things. A replaced unit that ran on made notes that stood for the new one, so it now stops once it has that update (`old_unit_stands_for_the_new.py`). One that is cut off from the update, or restarted after it, is not covered. And with no slack for a gateway that is only retired, a sound archive of 0.5 lost its verdict and its root with no cure, so that slack is back (`upgrade_unreads_an_ended_gateway.py`).

**Cost.** A mirror stops reading a unit that is replaced, so its archive is incomplete for those last seconds until that gateway's is collected. A new unit counts as unread for as long as the mine's clock is behind its admission.

**Test.** `tests/bugs/fleet/replaced_gateway_counts_as_read.py` now puts the authority 20 s ahead. It failed 3 of 3 runs without the fix.
