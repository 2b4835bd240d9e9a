# C15: an anchor that started on a bad disk never opened its feed

Found by two independent testers, of the clients and the promises (models). 100 s after the disk had mended, the anchor had taken no pulse.

## Cause

The socket was tried once.

## Fix

It is an `OptionalService`, as in C14.

## Test

`tests/bugs/host/optional_services.py`.

## Cost

None.
