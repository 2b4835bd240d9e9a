# R14: Archived stamps lost their holders

Found by an independent tester of the records (a model).

## How it showed

A gateway lost 20 of 20 of its own stamps with its disk. Elsewhere 20 of 20 keys stamped twice.

## Cause

An archived entry was owed no copy on neighbours, but restores and retry keys come only from them.

## Fix

An entry is owed its neighbours for as long as it is stored. Without more, holders would be refilled with what they erased, so a holder's statement
says that it has made room, and what it then lacks is not owed while archives have it. The index of 6d3272b has no such mark, so those entries are
copied once more after an upgrade.

## Test

In `src/device/log`: `NearDebt.ArchivedStampsAreCopiedAgain`, `NearDebt.AGatewayCopiesWhatOnlyItsOwnArchiveHas`.
