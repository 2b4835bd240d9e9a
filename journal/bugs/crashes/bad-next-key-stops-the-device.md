# A damaged `key.next` stops a device

Found by an independent tester of the operator's tools (a model).

## How it showed

The roster was no longer saved, and the daemon exited 2 at each start, though its live key was sound.

## Cause

Both read that file first.

## Fix

It counts as absent, and the log names it at each update.

## Test

`fleet/bad_next_key_stops_the_device.py`
