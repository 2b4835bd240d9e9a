# An unread old unit passed a timeline

Found by a tester of the operator's tools (a model), in a fix of this release.

**How it showed.** A buried gateway was replaced, and only the gateways in service were collected. The fall's timeline lacked the old unit's stamp, warned, and exited 0.

**Cause.** That unit is now owed until it is known to have stopped. If none of it was read, the finding spanned all time, which stands for a gateway that the archive is not meant to have.

**Fix.** The span begins no earlier than the roster.

**Test.** `tests/bugs/fleet/unread_old_unit_passes_a_timeline.py`.
