# L53: A file that is renamed between two tries is stamped twice

Found by an independent tester of the clients (a model). It came with the fix of L1.

## How it showed

`stamp a --out-dir D --retry-key K` was tried again with the same content under another name, and gave a second stamp. Version 0.3 gave the first.

## Cause

Under `--out-dir` the key covers the file's name.

## Fix

The key and the content name an event, as in version 0.3 and the libraries. So the first file of each content is stamped under the plain key, which any later try finds. Only its twins' keys cover their names.
A file with no stamp gets a new one only if every stamp that is known under the key is shown to be another's: by a record under the name of another file of the batch, or by another label or moment. The command reads the folder's records for that, as each signs its key.

A second alarm with the same text, in a spool that is always stamped under one key, makes exactly the same command as a renamed file. If the first one's record is in the folder under the other name, that is in doubt, and nothing is stamped.
If it is not, the first try got no reply, which is what a key is for, and the file gets the stamp.

The plain key goes to the twin with the least name, and is sent after the others. So several files that all find it are hardly the rest of a try that was cut short: they were renamed, or are new, and are in doubt.
So is a file whose `--at` is not the stamp's, unless the folder has its record: it may have been captured again, or be a second alarm whose first is still waiting for its copies.

The first form of this fix sent the plain keys only once the twins were issued, gave that key to the first file listed, and let a lone file have any `--at`. A tester of the fixes (a model) showed that this kept a batch out of the log
for seconds, stamped racing twins twice, and gave an overlapping alarm another's stamp.

The same reading settles two leads of a tester of the fixes (a model) on freed stamps, whose labels the device no longer has. A labelled stamp that is retried with `--out` is told that it is archived,
and a twin is not given the id of a freed stamp whose record is in the folder under another name.

## Options

| option | why not |
| --- | --- |
| Always give the first stamp, as 0.3 did | A second alarm takes the first one's time with exit 0, though the folder shows that it may be another |
| Number the twins' keys, in place of names | After a try that was cut short, nothing says which files have their stamps |
| Put the name in the key's last bytes, and look keys up by their start | Then every renamed retry is in doubt, even one that never got a reply, which 0.3 served |
| Tell a rename by the file's times | A spool that moves each file to a working folder looks the same |

## Test

`tests/bugs/host/renamed_file_stamps_twice.py`, `tests/bugs/host/freed_key_swallows_another_event.py`

## Cost

A script that repeats a try that succeeded, under a new name, gets exit 1 and the record's path, where 0.3 wrote that record again. A program that uses one key for separate commands with equal content, and moves the records away,
gets the first stamp, as in 0.3 and with `--out`. A retry into a folder that captures again, after a try with no reply, is in doubt, where 0.3 gave the first stamp. A retry that finds a stamp with no record under its name reads every record in the folder.

## Still open

With no record in the folder, and no label or moment to tell them apart, a renamed twin that is tried alone, or a second event under the same key, takes the first one's stamp. That is the same command as the retry which must be served.
`--out` looks at no folder, as a retry may well name another record there, so it does that even beside the first one's record. The fix of L1 had given such a file its own stamp, if the first was made by `--out-dir`.
And twins that are renamed after a try that was cut short before the plain key are stamped twice, as nothing finds their keys.
`tests/bugs/host/renamed_twins_with_no_records.py` is expected to fail.
