# S1001: A holder with a long log was never freed

A holder that needs over a minute to check a collected log is now freed at the collector's next visit.

**Cause.** A holder erases only what links to the collector's last entry, and only within a minute of the word. At that deadline it threw away the links that it had followed, so each visit began again. Its issuer also stopped passing on a word that had gone unheeded three times, even at a new visit.

**Fix.** The deadline is on erasing, and not on checking. The holder follows the links to the end and notes what they show, and next time stops where all that is left is noted. A visit starts the count of tellings again.

Erasing on the way down would free some at the first visit. But it takes away the links that the next visit needs.

**Test.** `SlowHolder.ThatCannotFollowALogsLinksInOneVisitIsFreedAtTheNext`. It replaces a case on daemons which asked for this in one visit, and so for an erase after its deadline.
