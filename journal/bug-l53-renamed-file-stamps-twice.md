# L53: A file that is renamed between two tries is stamped twice

Found by an independent tester of the clients (a model). It came with the fix of L1, and is open.

## How it showed

`stamp a --out-dir D --retry-key K` was tried again with the same content under another name, and gave a second stamp. Version 0.3 gave the first.

## Cause

Under `--out-dir` the key covers the file's name.

## Why it is open

A second alarm with the same text, in a spool that is always stamped under one key, makes exactly the same two commands. One of the two must get the wrong answer.
A second stamp leaves the first in the log, with the true time. A borrowed stamp leaves the second event in no log, under a time that is not its own. So the name counts.
`--out`, and the libraries, go by the key and the content alone.

## Test

`tests/bugs/host/renamed_file_stamps_twice.py`, which is expected to fail.
