# L503: A refilled archive still tells of a loss

Found by the model that was mending the archive.

**How it showed.** A segment's file was lost, and the backup was collected back. `events` from the beginning still said that some were lost, and exited 1.

**Cause.** Not traced. Since [a lost end was mended into silence](../records/lost-end-was-mended-into-silence.md), a loss outlasts its mending on purpose.

**Fix.** None was built, so it is open.

**Test.** `archive/refilled_stream_still_tells_of_a_loss.py`, an expected failure.
