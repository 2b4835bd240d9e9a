# V900: A power cut that leaves a marker's length is called damage

It stays, as no reader can tell it from a real loss. A fix was built, and hid one.

**Cause.** An open file whose length is 8 bytes into a page is taken to have ended its last commit, whatever those bytes are.

**Tried.** Count the commit as ended only if the 8 bytes are the marker. That is two lines in `CommitLog::read_on`, and V900's test then passes. But two others fail. A file whose end is overwritten with zeros or noise loses confirmed commits in silence. So does one whose disk dropped both writes of a commit but kept the length, as a disk that ignores flushes can. That file is V900's, byte for byte. A false caution on a length that only a model has left is the lesser harm.

**Tests.** `CommitLog.AnEndedCommitWhoseWritesTheDiskDroppedIsDamage`, and the disabled one after it.
