# O67: `revoke` is refused beside a folder that has only `roster.copy`

Found by an independent tester of the fixes (a model).

## How it showed

A stopped device's `roster` was moved out, as the cure for two histories says. `roster revoke` with that `--device` exited with 2.

## Cause

The fix of C10 looked for a daemon if either file was there, but read the copy only beside a damaged `roster`.

## Fix

The copy names the mine if the roster is gone. And whatever state a folder's files are in, they stop no command unless a daemon runs there.

## Test

`tests/bugs/host/only_the_roster_copy.py`

## Cost

None.
