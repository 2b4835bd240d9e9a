# After a bad sector, the stream repeated events in silence

Found by seed 10258 of the archive's drawn histories.

**How it showed.** A fresh reader got 34 of 77 events twice, with no warning.

**Cause.** They had arrived again while their segment was retired. It was attached, and rotted, and a damaged file is not trusted to have given anything.

**Fix.** `events` says that events may come again, as it does after a mending. That left L905, the repeats themselves. A damaged file now gives just the entries of which it still has both the row and the arrival, and only those are passed over later. Damage shows only as rows are read, so this is worked out after a batch's entries are. A consumer that had an event before its row rotted can still get it again, with the warning.

Seed 10334 showed R904. Seed 10250 lost nothing: the checker left out a merged file because its first part was retired, and now leaves out only files that lie wholly within what is.

**Test.** `tests/bugs/archive/damaged_stream_repeats_events.py`.
