# O20: The metrics file stays up

Found by an independent tester of the clients (a model).

## How it showed

The disk dropped out of its mount point and the daemon died. The file went on saying `meshtime_up 1`.

## Cause

A missing folder is bad input, where a missing daemon is a page that says down.

## Fix

Whatever the failure, a file gets the page that says the device is down. The case at first read the page through a pipe, where a device that is down
is exit 1 by design; it writes a file, as the documented line does.

## Test

`tests/bugs/host/metrics_of_a_missing_folder.py`

## Cost

None.
