# L53: A file takes another's stamp, or is stamped twice, under one retry key

Found by an independent tester of the clients (a model). It came with the fix of L1.

## How it showed

`stamp a --out-dir D --retry-key K` was tried again with the same content under another name, and gave a second stamp. Version 0.3 gave the first.
Once that was mended, a second alarm with the same text took the first one's stamp if no record was in the folder, `--out` did so even beside that record, and twins that were renamed after a try that was cut short were stamped twice.

## Cause

A stamp had one key. If that covered the name, a renamed retry found nothing. If it did not, nothing said whose the stamp was.

## Fix

A stamp of `--out-dir` signs two keys, and either finds it. One covers the name. The other is a number, among the stamps of that key and content, and the first number is the plain key of `--out`, the libraries and version 0.3.
So any try can list what the key has stamped, from the device and with no folder. A file gets a new stamp only if each on that list is another file's of the batch, or has a record in the folder with another label or moment. Else it is in doubt.

- The device issues a stamp only if neither key is used or in hand, so commands that race cannot give one name two stamps. The command checks that the stamp which comes back signs its own name.
- Numbers are sent in order, and events that the device will refuse go last, so a try that is cut short leaves no gap. The list is read past the last number in use by one more than the files that lack stamps.
  Only a device that refuses more twins than that in a row, and then takes one, can hide a stamp, and only from a retry that renames it.
- `--out` signs no name. Its key is given for one event, and programs retry it from temporary files. Two `--out` commands with one key and content are the same event by the caller's own word, as in the libraries.
- Beside a daemon of version 0.3, which takes no second key, the first file has the plain key and its twins have only their names'.

## Options

| option | why not |
| --- | --- |
| Always give the first stamp, as 0.3 did | A second alarm takes the first one's time with exit 0 |
| One key: the plain one for the first file, and names for its twins, with the folder's records to tell whose the first is | Built, and it left the three faults above. Its first form also kept a batch out of the log for seconds, and stamped racing twins twice (a tester of the fixes, a model) |
| One key, a number | After a try that was cut short, nothing says which files have their stamps |
| The name in the key's last bytes, and keys looked up by their start | It lists exactly, but every keyed request would need a second read, or a library's retry would miss the stamp |
| Tell a rename by the file's times | A spool that moves each file to a working folder looks the same |

## Test

`tests/bugs/host/renamed_twins_with_no_records.py`, `renamed_file_stamps_twice.py`, `freed_key_swallows_another_event.py`; `RetryKey.EitherOfTwoFindsTheStampAndNeitherIsSignedTwice`

## Cost

A renamed retry of a batch is in doubt (L63). A keyed stamp of `--out-dir` takes 17 more bytes, an entry holds 32 of them, not 64, and each counts twice among the keys of erased stamps that a device keeps.
A spool that stamps equal files one by one under one key looks up all the earlier ones each time, and needs their records in its folder.
