# C12: a copied Python client killed the interpreter

Found by a reviewer of the hosts (a model). A pickled or deep-copied `Client` died of SIGSEGV. A `str` of 32 characters passed for a digest.

## Cause

The copy held the bare pointer, and only the digest's length was checked.

## Fix

A copy opens the folder afresh. Text is refused as a digest.

## Test

`tests/bugs/host/library_edges.py`.

## Cost

None.
