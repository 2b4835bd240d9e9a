# A holder whose disk was dead was never asked again

Found by an independent tester of the core (a model).

## How it showed

An issuer started on an empty disk while its last holder's disk hung. Long after that had mended, the stamp was not back, and a retry got a new one.

## Cause

A dead disk lists nothing, and the issuer took that for a neighbour that had never held anything.

## Fix

The list of a dead disk has the flag for no room. It does not count as having been heard from, and is asked for again each minute.

## Test

`tests/bugs/records/stalled_holder_is_never_asked_again.py`, and `BadDisk.OfTheOnlyHolder*`.

## Cost

One short request a minute from each neighbour of a dead disk.
