# V141: Seals that cannot be listed count as none

Found by an independent tester of the operator's tools (a model).

## How it showed

Root sealed a user's archive. With a strict umask, the owner's `audit` then said SOUND with sealed stamps gone, and `collect` dropped the seal. With the usual one, `audit` failed.

## Cause

A seal's folder and its store stayed root's, and any error in listing `seals` was taken for an empty folder. So it was for notes.

## Fix

Both go to the archive's owner. Only a folder that does not exist is empty.

## Test

`tests/bugs/inquiry/closed_folders_are_not_empty.py`
