# `collect` passed over a folder that it could not list

Found by an independent tester of the operator's tools (a model).

## How it showed

With a bad sector in the listing of a gateway's archive, it said that it had read the disk in full.

## Cause

The error was ignored.

## Fix

Such a folder is named, and the command exits 1.

## Test

`tests/bugs/archive/damaged_folder_is_passed_over_in_silence.py`.

## Cost

None.
