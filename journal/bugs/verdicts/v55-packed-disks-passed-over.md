# V55: Packed disks were still passed over

Found by a tester of the fix of V16 (a model).

## How it showed

Files that end in `.ZIP`, `.E01` or `.qcow2` gave exit 0. So did a link to an archive on a disk that was not there.

## Cause

The fix listed the endings of packed files.

## Fix

Any file among disks is named unless it is plainly a document, and so is a link that leads nowhere. A packed file inside a disk that is mounted whole is
still not looked at.

## Test

`tests/inquiry/test_coverage.py`: `test_what_gives_no_source_is_named`.
