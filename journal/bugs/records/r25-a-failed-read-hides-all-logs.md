# R25: A failed read at a start hid all logs

Found by an independent tester of the records (a model).

## How it showed

After one second of failed reads, 0 of 20 stamps were copied or archived, and the mine read Healthy.

## Cause

The index reader took a failed read for the end of the table. So did the reader of the timekeeper's state, and any later failed read marked an entry
as damaged.

## Fix

The index is read again each second until no read fails. A part that fails for 30 s while the rest can be read is passed over, and reported. The
timekeeper's state is read until it can be, so a device whose disk cannot be read at all gives no time. An entry that cannot be read is neither listed
nor called damaged, and is tried again.

## Test

In `src/device/log`: `Unreadable.*`.
