# V45: A refuted record exits with 0

Found by an independent tester of the operator's tools (a model).

## How it showed

For a backdated stamp, `verify` exited 1 and the others 0. They did mark it as in doubt, and claimed no order.

## Cause

Only `verify` looks at whether a record is refuted.

## Fix

Open: no fix has been tried. All should.

## Test

`tests/bugs/inquiry/refuted_record_fails_every_command.py`
