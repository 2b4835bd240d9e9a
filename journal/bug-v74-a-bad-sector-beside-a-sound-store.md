# V74: A bad sector beside a sound store

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

It is what the fix of V17 left. The same fault in `roster` costs nothing.

## Cause

The errors of those small files escape before any log is merged.

## Fix

Open: no fix has been tried. 

## Test

`tests/bugs/inquiry/bad_sector_beside_a_sound_store.py`
