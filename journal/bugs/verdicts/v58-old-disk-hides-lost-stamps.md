# V58: An old disk hid lost stamps

Found by a tester of the fix of V19 (a model).

## How it showed

A device stamped alone and came back on its disk of 400 s before. The audit had no warning.

## Cause

Any part of that start's journal on the disk made it covered.

## Fix

It is not covered if the archive has more of that journal than the disk had, or if its stamps go on three minutes past its last trail. A disk that is less
old than that, with no later journal anywhere, still passes.

## Test

`tests/inquiry/test_coverage.py`: `test_nor_does_an_old_disk`.
