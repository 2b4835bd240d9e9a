# R74: Failed reads salvage a sound store

Found by an independent tester of the records' fixes (a model).

## How it showed

It was salvaged 101 times in 15 s, where 0.3 did so twice. In another run the copies filled 16 MB.

## Cause

By reading: SQLite reports some failed reads as a malformed file, and the second such report starts a salvage. Each makes the log read its index
again, which meets the next.

## Fix

Open: no fix has been tried. 

## Test

`tests/bugs/records/failed_reads_salvage_a_sound_store.py`
