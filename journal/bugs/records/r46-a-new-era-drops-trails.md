# R46: A new era drops trails

Found by an independent tester of the core (a model).

## How it showed

Two sound stamps gave NOT ENOUGH EVIDENCE. In an older group they traced at 325 and 376 us, against 21 and 41 with no new era.

## Cause

The old log is destroyed without a flush, with its trails and waiting rows.

## Fix

The restart waits for the write in hand, for at most 5 s, and then flushes the old log. Rows that a full disk holds up are still dropped, as at a power cut.

## Test

`tests/bugs/host/new_era_keeps_trails.py`
