# L26: A late capture after a read-only start

Found by an independent tester of the clients (a model).

## How it showed

A capture during a pause of 0.8 s gave a stamp that began 0.8 s after its trigger.

## Cause

With no page, the library asks the daemon for its counter over the socket.

## Fix

If the folder takes no link, the page is left at a name in /dev/shm beside the spare socket, where readers look next. So it is there from the start,
even on a disk that stays read-only. A page that cannot be made at all is tried again every 10 s. A client that cannot see the daemon's /dev/shm still
gets the instant at which the daemon read its request, which lies within the call.

## Test

`tests/bugs/host/capture_after_a_read_only_start.py`

## Cost

None.
