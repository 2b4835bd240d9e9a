# Whole commits in the open file

A reader takes no lock, so it can meet a commit that has stalled or was cut. It kept any sound row, and guessed that the last commit had not ended.

| option | against it |
| --- | --- |
| SQLite's own locks | A paused reader would stop a gateway |
| its write-ahead log | Readers need shared memory and the right to write |
| a plain log with summed commits | The cleanest. But both verifiers would need a second reader for good, and a shared last sector needs a journal or padding. It was not built |
| **mark each commit's end, and ask SQLite which have ended** | Chosen |

A row now says whether its commit goes on, so rows of 0.5 read as ended. A torn file gives its whole commits up to the first gap. SQLite rolls a copy back, and the stream ends where that copy does.
The reading counts only if the file and its journal's header are the same afterwards.

A whole commit that had not ended is kept, not undone. The wiping of the journal's header can be seen before it is synced, so a consumer may have had that commit.

A slow copy has pages of several commits. If each passes its sum, the file is torn and not damaged, unless more than two pages of rows lie past the gap.
