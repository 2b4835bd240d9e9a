# L81: A file that is in no log is told that it is signed

Found by an independent tester of the clients (a model). It came with the fix of L53.

## How it showed

A keyed batch of 2,000 equal files met a full disk, and was run again. Each of the 1,744 that had been refused said "it is signed as", with the id of the first file's stamp.

## Cause

A look-up by number that is in doubt holds up every twin with no stamp, and each was given the device's words, which are meant for that stamp's own event.

## Fix

If those words name a stamp, the file is told that it may be another's, and that this try stamped nothing for it. With `--out` the plain key is the event's own, so its words stand.

## Test

`tests/bugs/host/twin_is_told_of_anothers_doubt.py`

## Cost

Such a file's error leaves the cause to `meshtime status`.
