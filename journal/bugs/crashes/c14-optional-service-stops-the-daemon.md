# C14: an optional service stopped the daemon

Found by an independent tester of the clients (a model). A reviewer of causes (a model) read the same in three more places. With the address of
`[http]` down, 5 of 5 starts exited. So did a busy NTP or cable port, or an unreadable collector's key.

## Cause

Services were opened once, in constructors, and any failure was fatal.

## Fix

`OptionalService` names a failure in `status` and tries again every 5 s. The web page, the cable, the collector's key and the shared page do likewise.
The daemon waits for the web server's first word only as it starts, for up to 5 s. The collector's key is read again at each roster change, with its successor (C18).

A deleted socket is made again too, but only in the same folder. A tester of the fixes (a model) unmounted a device's disk, and the first version then
issued stamps into the mount point.

## Test

`tests/bugs/host/optional_services.py`.

## Cost

A busy port is a warning, not exit 2.
