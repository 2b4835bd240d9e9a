# L12: a child in another time namespace was tight and wrong

Found by an independent tester of the clients (a model). It was 0.3 s out, at 39 us.

## Cause

The host's id was worked out once for a process, and children inherited it.

## Fix

A child works it out again, finds that the page is not for its clock, and asks the socket.

## Test

`tests/bugs/host/library_edges.py`.

## Cost

Two small reads after each fork.
