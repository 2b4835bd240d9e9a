# V2091 and V2092: `shots` misjudges where a batch ends

Both are open. Found by a tester (a model) that was given [the fix for long batches](shots-proved-half-of-a-long-batch.md) to break.

**How they showed.** With 40 readings of 200 bytes between the ends of a span of 50 ms, the first end's record alone was proven within 1 ms. And a sound shot among the last 64 stamps of a controller that stopped cleanly is unproven, though its whole disk is in the archive.

**Cause.** Where the next entry is not at hand, a batch is taken to go on if and only if the entry has 64 stamps. An entry also ends for its size or evidence, and a log that was closed has no next entry.

**What might mend them.** Count an entry that is near its size as full, and ask the archive whether the log ended there. Neither was tried.

**Tests.** `host/shots_proves_half_a_span_of_a_bulky_batch.py` and `host/shots_refuses_a_last_full_entry.py`.
