# An open file that was cut short streamed in silence

Found by an independent tester of the operator's tools (a model), in a fix of this release.

## How it showed

`events` gave 2 of 6 events, and exited 0.

## Cause

Any start of an append-only file is a sound file. Only `audit` held it against the counts in the archive's notes.

## Fix

`events` and `collect` do so too, where the file ends within a commit. The next writer leaves a count out there.

## Test

`tests/bugs/archive/stream_of_a_cut_file_exits_0.py`.
