# An archive's loss made its whole backup incomplete

Found by an independent tester of the operator's tools (a model).

**How it showed.** An archive was mended, and the daily backup ran before the restore. Both then had every record, and stayed INCOMPLETE.

**Cause.** A line `lost` voids all earlier word of how far a gateway was read. The backup copied it with the rest.

**Fix.** An archive that takes such a line says its own reach again after it. The line is not left out, so that the backup keeps the original's whole list.

**Cost.** One or two more lines for each gateway.

**Test.** `tests/bugs/archive/mending_spoils_a_whole_backup.py`.
