# C20: with no descriptor left, a daemon spun

Found by an independent tester of public bug reports (a model). It took a whole core.

## Cause

A failed `accept` left the newcomer waiting, which woke the loop again.

## Fix

The listener rests for at least 100 ms. Dropping the idlest client was tried first, and cut off a program that was being served well.

## Test

`tests/bugs/host/daemon_is_never_held_up.py`.

## Cost

None.
