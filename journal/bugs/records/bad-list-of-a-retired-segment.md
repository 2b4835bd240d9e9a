# One bad sector made an archive forget what it had retired

Found by the drawn histories of `tests/stream/histories.py`.

## How it showed

After a bad page in a retired segment's list, `events` gave events twice, with no warning.

## Cause

That list alone said which entries the segment had, and which files it replaced. With the data gone, nothing could make it again.

## Fix

The file that a segment leaves on retiring has a copy of the list.

## Test

`tests/stream/histories.py`, seeds 43 and 56.

## Cost

Twice the room for those lists. Segments that 0.5 retired have no copy.
