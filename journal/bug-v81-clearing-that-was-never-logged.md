# V81: An earlier release's lost clearing leaves stamps in doubt

Found by a reviewer of the inquiry (a model).

## How it showed

It is what the fix of V24 left, in journals that 0.3 or earlier wrote.

## Cause

A flag with no clearing after it looks the same as one that is still up. Trails have links to flagged neighbours too, so they do not tell.

## Fix

Open. Doubt is the safe side, and the finding says that one accuser is alone.

A later receipt from the accuser does not tell either: version 0.3 signed receipts for flagged neighbours as for any other.

## Test

`tests/bugs/inquiry/clearing_that_was_never_logged.py`, on an archive that 0.3 wrote.
