# R13: a failed read emptied an archive's volume

Found by two independent testers, of the records and of public bug reports (models). Eight seconds of failed reads, or one bad page with a full disk
or a kill, left 0 of 3,000 freed stamps in the archive. The mine read Healthy.

## Cause

One failed read counted as damage. The volume was renamed to `damaged/` first and copied back second, and nothing noted that the copy was owed.

## Fix

A suspect volume is read through afresh before anything is done. If it is damaged, it gets a second name in `damaged/`, a new volume is built beside
it, and
only a committed one takes its place (`host/gateway/mending.cpp`). At each start the gateway merges every folder of `damaged/` again, which also
brings back what
earlier releases left there. What a failed read had counted in part is forgotten.

A mark for "merged" was rejected: a sector that was unreadable that day may read later, and merging twice adds nothing. Renaming first, with a note of
the debt,
was rejected because readers would find the volume empty meanwhile.

A device's store had the same fault (R16): it salvaged itself and answered "absent". Its results carry `losses` and `skipped_rows`.

## Test

`KeptArchiveTest.ReadsThatFailFromAnyPointOnCostNothing`, `AMendingThatIsCutShortAtAnyWriteCostsOnlyTheBadPage`,
`AVolumeThatAnEarlierReleaseLeftAsideIsTakenBack`; `StoreTest.RowsThatAreLostOrLeftOutNeverPassForAbsent`.

## Cost

Mending needs room for two more copies of the volume for a moment. Each start rereads `damaged/`.
