# A lost end was mended into silence

Found by the drawn histories of `tests/stream/histories.py`.

## How it showed

A bad sector took the last commit of the open file, with 8 events. `events` said so until `segments mend` was run, and then exited 0 without them.

## Cause

A follower learns of a loss from counts that have no arrival. Nothing says how many the last commit had, so the next file began at the last sound one.

## Fix

A file that follows a damaged or missing end leaves one count out. Seed 128 then lost an end in silence behind a commit that a full disk had refused, so what such a one leaves now shows that the commit before it had ended.

## Test

`tests/stream/histories.py`, seed 4.
