# V500: The next archive gave a retry as the event

Found by an independent tester of the archive (a model).

**How it showed.** In an archive that was begun after a first try was retired, `compare` put a shot after an alarm that it preceded.

**Cause.** Only the archive that retires a segment kept its retry keys.

**Fix.** A mirror asks for the tries of each retired segment that it passes over, and `collect` reads them. Those that it lacks become rows `Y`, before any later record, so they are backed up, catalogued and streamed like any item. A retry is then in doubt, in `events` too.

| option, reasoned only | why not |
| --- | --- |
| Doubt every keyed stamp of a later start | Each restart would put sound stamps in doubt for good |
| The gateway looks up each try that it sends | The first try may be another gateway's, and alarms would wait for the index |
| Leave the retry out of the stream | One lying gateway could then hide an alarm |

**Cost.** About 30 bytes for each retired keyed stamp, in each new archive. The rows are a gateway's unsigned word, so a liar can put a keyed stamp in doubt. What 0.5 retired at a gateway has no keys, and a new archive knows nothing of it.

**Test.** `tests/bugs/inquiry/next_archive_gives_a_retry_as_the_event.py`, by mirror, disk and backup, with and without a catalogue.
