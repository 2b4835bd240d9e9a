# L503: A refilled archive still told of a loss

Found by the model that was mending the archive.

**How it showed.** A segment's file was lost, and the backup was collected back. `events` from the beginning still said that some were lost, and exited 1.

**Cause.** The lost counts have no arrival for ever, as what comes back arrives anew. Since [a lost end was mended into silence](../records/lost-end-was-mended-into-silence.md), that tells of a loss on purpose.

**Fix.** It no longer does once [no source is owed](../../archive/what-a-mended-archive-is-owed.md), no log has a loss or an awaited entry, and it has every head that its gateway kept, as notes are 10 s apart. A mirror, and an archive that 0.7 mended, cannot show that.

**Test.** `archive/refilled_stream_still_tells_of_a_loss.py`.
