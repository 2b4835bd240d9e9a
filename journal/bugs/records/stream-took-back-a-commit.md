# After a power cut, the stream withheld events that it had given

Found by seed 10122 of the archive's drawn histories.

**How it showed.** A `collect` was killed, `events` gave six stamps, and the power failed. `events` then gave none, and exited 0.

**Cause.** The commit was synced, and its marker was not. The stream waited for a writer to take up a commit with no marker, and none came.

**Fix.** A reader that finds such a commit whole, and no writer at work, syncs it and streams it. To sync the marker before each reading would cost every follower a sync.

**Cost.** In that state alone, a reader takes the writers' lock for an instant.

**Test.** `CommitLog.AWholeCommitThatHasLostItsMarkerIsStreamedOnceItsWriterIsGone`.
