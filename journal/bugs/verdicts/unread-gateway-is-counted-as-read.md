# An unread gateway was counted as read

Found by an independent tester of the inquiry (a model). An alarm was only in that archive, and the audit said SOUND.

## Cause

The gateway's own disk stood for its archive, even where other disks were buried.

## Fix

It does so only if every device's disk was read. Excerpts under early roots keep their wording.

## Test

`tests/bugs/inquiry/unread_gateway_is_counted_as_read.py`.
