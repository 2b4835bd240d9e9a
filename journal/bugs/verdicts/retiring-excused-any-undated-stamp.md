# Once anything was retired, seals no longer covered stamps with no time

Found by a tester of the operator's tools that had not written the code (a model).

**How it showed.** One old segment was retired. Thirty later stamps with no time were sealed, and their files deleted. `audit --full --root` found no fault.

**Cause.** A sealed item that is gone is excused if a retired segment bears on its time. One with no time was excused by any retired segment.

**Fix.** A retired segment's remains list the digests of its undated entries and receipts, and only those are excused.

A count would have needed no new rows, as the remains already count undated stamps. But a seal cannot tell an entry from its receipts, and those have no fixed number, so any limit would either excuse too much or fault a sound archive.

**Left.** Remains of 0.7 have no list. They excuse any undated item if they count one, or follow a segment that is attached. Attaching and retiring them again gives them a list.

**Test.** `archive/seal_misses_lost_stamps_with_no_time.py`.
