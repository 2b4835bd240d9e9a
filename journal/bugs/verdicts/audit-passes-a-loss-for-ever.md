# `audit` exited 0 for a stamp that was lost a year ago

Found by a reader of the journal, and shown by an independent tester (models).

**Cause.** In a running mine a gap is only `awaited`, as entries arrive in any order. Nothing ever ended the wait, so the manual's daily check passed for good.

**Fix.** `audit` exits 1 once an entry or a gateway has been lacking for a day. The day is measured by the middle device's last head, or by the host's date if the archive has taken nothing in for that long. The findings are the same, so seals and bundles do not depend on a date.

To exit 1 for every `INCOMPLETE` would fail each audit of a running mine. One gateway's own archive never has the others' entries, so it awaits nothing.

**Test.** `tests/bugs/suspects/audit_passes_a_loss_for_ever.py`.
