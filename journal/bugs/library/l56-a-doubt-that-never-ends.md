# L56: A doubt that never ends

Found by an independent tester of the clients (a model). It came with the fix of L2.

## How it showed

A keyed event was repeated after its record had been freed. Every try gave `InDoubt`, so a program that followed the guide never got past it.

## Cause

The libraries had no result for an event that is certainly stamped, but whose record the device cannot give. It is no refusal, as it is in a log.

## Fix

`MESHTIME_ARCHIVED`, which is `Archived` in Python, is final and names the stamp. The local protocol says it with -1 copies, as the libraries of 0.3 take no new field.

## Test

`tests/bugs/host/doubt_that_never_ends.py`

## Cost

Programs meet a new result, where 0.3 said `Refused`.
