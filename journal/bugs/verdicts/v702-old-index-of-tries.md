# V702: An index of 0.5 hid a retry's first try

Found by an independent tester of the archive's fixes (a model).

**How it showed.** After an upgrade, `events` gave a retry's time with no caution, though the first try was in the archive.

**Cause.** The index of 0.5 lists no later tries, and the stream looked ahead only from the index's end.

**Fix.** The index notes from which count it lists them. Before that count, each consumer looks ahead itself. To make the index again would lose the tries that 0.5 retired, and to refill it from the start would hold up the first keyed alarm.

**Cost.** A consumer reads keyed stamps from before the upgrade twice.

**Test.** `tests/bugs/inquiry/old_index_keeps_the_retrys_time.py`.
