# `shots` proved half a span of a long batch

Found by a tester (a model) that was given [the first fix](shots-proved-half-a-span.md) to break.

**How it showed.** The ends of a span of 50 ms were the 64th and 65th stamps of one batch. Given the first, `shots` proved it within 40 ms.

**Cause.** It took an entry for a batch. An entry holds 64 stamps, and also ends early for size, evidence or an alarm.

**Fix.** With an archive it reads the entries on both sides, for as long as a capture can wait to be stamped. Nothing marks a batch, but all its events came before any of it was signed. So a stamp of the same file counts, unless it came after neighbours held the earlier one. A lone stamp in a full entry, with the next entry not at hand, is unproven.

| idea | why not |
| --- | --- |
| Go on only past full entries | Entries end early too |
| Take every stamp of that file | A controller that fires twice with one file would prove neither shot |
| Mark batches in the record | It changes the format, and helps no stored record |

**Since then.** A record [marks a parted end](shots-misjudges-where-a-batch-ends.md) after all, as nothing else shows a second end.

**Test.** `host/shots_proves_half_a_span_of_a_long_batch.py`.
