# A restore brought back a lack

Found by the drawn histories of `tests/stream/histories.py`.

## How it showed

A backup was taken after a segment had been retired, and so lacked that. Once it was collected back, the archive called itself incomplete for good, though the segment was attached again.

## Cause

`collect` carries over a source's failed readings, and only a later reading of the same source cleared one. An archive cannot read itself.

## Fix

Such a line counts only while the archive lacks some stamp up to the ends that were noted with it. `failed_readings` decides that for every command.

## Test

`tests/stream/histories.py`, seed 12.
