# L26: A late capture after a read-only start

Found by an independent tester of the clients (a model).

## How it showed

A capture during a pause of 0.8 s gave a stamp that began 0.8 s after its trigger.

## Cause

With no page, the library asks the daemon for its counter over the socket.

## Fix

Open: no fix has been tried. The page should be made once it can be, and a capture without one should say how late it may be.

## Test

`tests/bugs/host/capture_after_a_read_only_start.py`
