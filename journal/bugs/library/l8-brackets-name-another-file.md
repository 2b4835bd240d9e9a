# L8: `stamp "[roof fall]"` signed another file

Found by an independent tester of the clients (a model). The digest was that of `roof fall`.

## Cause

CLI11 reads `[a,b]` as a list in any positional list. It also takes `++` for the end of a command.

## Fix

Such words pass through the parser with a zero byte added, which no argument can hold.

## Test

`tests/bugs/host/stamp_command.py`.

## Cost

None.
