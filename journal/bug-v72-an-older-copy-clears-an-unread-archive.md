# V72: An older copy clears an unread archive

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

The audit was SOUND, with a stamp absent. Version 0.3 cleared the fault by its path.

## Cause

By reading: the fix of V53 undid the check of the root that V18's had added.

## Fix

Open: no fix has been tried. 

## Test

`tests/bugs/inquiry/older_copy_clears_an_unread_archive.py`
