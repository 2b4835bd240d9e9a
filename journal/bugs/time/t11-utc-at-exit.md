# T11: UTC was 37 s wrong while a program exited

Found by a reviewer of the hosts (a model). In an `atexit` handler the library gave a wrong UTC, or aborted.

## Cause

The list of leap seconds was a thread's own, and had been destroyed.

## Fix

Lists are never destroyed. A new one is made only when the list changes.

## Test

`tests/bugs/host/library_edges.py`.

## Cost

About 500 bytes for each update of tzdata.
