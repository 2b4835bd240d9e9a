# V74: A bad sector beside a sound store

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

It is what the fix of V17 left. The same fault in `roster` costs nothing.

## Cause

The errors of those small files escape before any log is merged.

## Fix

Each part of an archive is read by itself. An unreadable `format` or `newest-row` counts as a damaged one. An unreadable `sources` is an unread part, and the lines that seals have kept are taken.
The same mistake was in the volumes: one that could not be opened stopped all the others. An archive that has lost both `format` and `lock` is read too.

## Test

`tests/bugs/inquiry/bad_sector_beside_a_sound_store.py` and `tests/inquiry/test_any_sources.py`.
