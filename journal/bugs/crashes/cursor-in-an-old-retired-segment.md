# `events` hung on a cursor in a segment that 0.5 had retired

Found while 0.6 was being made. Who first saw it was not recorded.

**How it showed.** `events --after` never ended. It should have said that the events are retired, and exited 1. A segment that 0.6 had retired did no harm.

**Cause.** What 0.5 leaves of a segment lacks [what 0.6 keeps of its order](../verdicts/cursor-in-a-retired-segment.md). `Segment::salt_at` read that row until its reader was done, which a failed reader never is.

**Fix.** The loop also ends when a read fails.

**Test.** `archive/cursor_in_an_old_retired_segment_hangs.py`.
