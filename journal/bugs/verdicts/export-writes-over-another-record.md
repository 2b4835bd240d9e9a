# `export` wrote over another stamp's record

Found by an independent tester of the clients (a model). It exited 0 with no warning, where `stamp` and `get` move the file aside.

## Cause

Only those two called `make_way`.

## Fix

`export` calls it too.

## Test

`tests/bugs/inquiry/export_writes_over_another_record.py`.
