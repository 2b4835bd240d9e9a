# V45: A refuted record passed other commands

Found by an independent tester of the operator's tools (a model).

## How it showed

`explain`, `compare` and `export` exited 0 on a record that `verify --archive` refutes, and `explain` said that it verifies.

## Cause

Only `verify` looked at whether the archive refutes it.

## Fix

They and `trace` print what they did, and exit 1.

## Test

`tests/bugs/inquiry/refuted_record_fails_every_command.py`
