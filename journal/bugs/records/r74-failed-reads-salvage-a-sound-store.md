# R74: Failed reads salvage a sound store

Found by an independent tester of the records' fixes (a model).

## How it showed

It was salvaged 101 times in 15 s, where 0.3 did so twice. In another run the copies filled 16 MB.

## Cause

SQLite reports some failed reads as a malformed file, and the second such report starts a salvage. Each makes the log read its index
again, which meets the next.

## Fix

The file layer under SQLite tries a failed read again, by the rule that the salvage already had: it is a bad sector only if it fails ten times, while some other
byte of the file never does. Anything else is a plain error. SQLite's check of a file calls an unread page a broken one, so it asks the layer first.

## Test

`tests/bugs/records/failed_reads_salvage_a_sound_store.py`, and in `src/host/store`: `StoreTest.ReadsThatFailByChanceAreNoDamage`, with one read in 50, 10 and 4
failing.
