# V2091 and V2092: `shots` misjudged where a batch ends

Found by a tester (a model) that was given [the fix for long batches](shots-proved-half-of-a-long-batch.md) to break.

**How they showed.** With 40 readings of 200 bytes between the ends of a span of 50 ms, either end's record alone was proven within 1 ms. And a sound shot among the last 64 stamps of a controller that stopped cleanly was unproven, though its whole disk was in the archive.

**Cause.** Where the next entry was not at hand, a batch was taken to go on if and only if the entry had 64 stamps. An entry also ends for its size, its evidence, an alarm or a slow look for a retry key. A log that was closed has no next entry.

**Fix.** The record says so. The daemon knows a span by two events of one file at different instants in one request, and the library keeps such a pair in one request. An entry that has only one of them marks it in a note, which older readers pass over. No other entry changes. A full entry at the end of a closed log now counts as whole.

| idea | why not |
| --- | --- |
| Count an entry that is near its size as full | It refuses sound shots, misses the other causes, and cannot see a second end |
| Refuse every lone stamp with no archive | That is the usual shot by deadline |
| Never end an entry between the two | Ends that neighbours cannot date alike must be parted |

**What is left.** Records of 0.7 have no mark, and go by the count of 64. So do ends that are over a second apart and in different requests: to move the later one forward could make the stamps after it look backdated.

**Tests.** `host/shots_proves_half_a_span_of_a_bulky_batch.py` and `host/shots_refuses_a_last_full_entry.py`.
