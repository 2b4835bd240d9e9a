# A lost copy was reported for ever

Seen once in a storm: a daemon whose store lost a page mended 15 of 16 entries, and reported the last as damaged seven minutes later. That run was not kept. Reading found a way to the same sight, which a unit test shows.

**Cause.** A holder asks only its neighbours for what it has lost. None of them has a far copy's entry, and its issuer sends that again only while it is owed, and perhaps elsewhere. So the count never fell, and the mine stayed unhealthy.

**Fix.** Another's entry counts as damaged for ten minutes, as a journal's does. It counts for longer only while this device answers for it. Neighbours are still asked at each pass.

**Test.** `Salvage.AFarCopyThatNobodySendsAgainIsNotReportedForEver`.
