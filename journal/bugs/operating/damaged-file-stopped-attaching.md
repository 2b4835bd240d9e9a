# One damaged file kept later ones from being attached

Found by the drawn histories of `tests/stream/histories.py`.

## How it showed

`segments attach` stopped at a file with a bad sector, each time that it was run.

## Cause

The first refusal ended the command.

## Fix

It attaches the rest, and then names each file that it refused.

## Test

`tests/bugs/archive/damaged_file_stops_attaching.py`.
