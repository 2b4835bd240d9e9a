# L12: a child in another time namespace was tight and wrong

Found by an independent tester of the clients (a model). It was 0.3 s out, at 39 us.

## Cause

The host's id was worked out once for a process, and children inherited it.

## Fix

The id is worked out again whenever the wall clock's offset has changed, which is looked at once a millisecond. The client then finds that the page is
not for its clock, and asks the socket. A handler for `fork` came first, and a tester of the fixes (a model) got past it with `setns`.

## Test

`tests/bugs/host/library_edges.py`.

## Cost

Two small reads after each step of the host's clock.
