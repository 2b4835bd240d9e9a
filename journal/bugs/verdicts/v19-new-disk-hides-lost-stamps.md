# V19: A new disk hid lost stamps

Found by an independent tester of the inquiry (a model).

## How it showed

21 stamps were in no log, and the audit had no warning.

## Cause

A log that was restored from its copies counted as read from its own disk.

## Fix

A journal is never restored, so a start is covered only if its journal was on that disk too. This needs no new format, and mends old archives. A start of
under three minutes that left no journal anywhere is still taken as covered.

## Test

`tests/inquiry/test_coverage.py`: `test_a_new_disk_does_not_hide_what_the_old_one_had`.
