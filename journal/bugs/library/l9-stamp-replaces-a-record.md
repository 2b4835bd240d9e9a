# L9: `stamp` silently replaced another file's record

Found by an independent tester of public bug reports (a model). A second file of the same name took the first one's place in `--out-dir`.

## Cause

Any record could replace any other.

## Fix

Under `--out-dir` the older record and its receipts are kept as `NAME.ID.record`. Refusing was rejected, as the new event would lose its time. `--out`
names the file itself, so it replaces it, and says which stamp was there.

A tester of the fixes (a model) lost a record in 4 of 20 rounds with two commands at once, so they lock a hidden file there while they write.
Locking the folder itself came first, and stalled a command that was run under `flock` on it.

## Test

`tests/bugs/host/stamp_command.py`.

## Cost

A loop that stamps one name into one folder keeps every record.
