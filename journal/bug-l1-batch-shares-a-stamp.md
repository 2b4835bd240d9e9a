# L1: files of equal content shared one stamp

Found by two independent testers, of the clients and of public bug reports (models). Three alarms in one `stamp --retry-key` all got the first one's
id, label and time.

## Cause

Each key was made of the one text and the digest.

## Fix

Of files with equal content, the first by name keeps the plain key, so keys already used find their stamps. The rest mix in their names, so the order
of a retry does not matter. The library refuses a second event of a batch that has another's key and digest but its own moment or label. An empty key
is bad input.

Mixing in the moment was rejected: a program that captures again when it retries would stamp twice. So a later file that is retried alone, with no
label of its own, gets the plain key's stamp, as "the same key and content" promises.

## Test

`tests/bugs/host/stamp_command.py`; `ClientTest.TwoEventsOfABatchNeverShareAStamp`.

## Cost

An empty key is refused.
