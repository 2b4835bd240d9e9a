# V42: Sealing with a newer roster

Found by an independent tester of the operator's tools (a model).

## How it showed

The seal exited 0. `audit --root` then said that it covers another roster.

## Cause

The manifest named the given roster, which was never kept in the archive.

## Fix

`seal` keeps it.

## Test

`tests/bugs/inquiry/seal_with_a_newer_roster.py`
