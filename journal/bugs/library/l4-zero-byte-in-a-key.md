# L4: C++ cut a retry key at a zero byte

Found by an independent tester of the clients (a model). Three alarms with binary keys got one stamp.

## Cause

The header passed `c_str()`.

## Fix

Keys, labels, ids and folders with a zero byte are bad input, as in Python.

## Test

`tests/bugs/host/library_edges.py`.

## Cost

A program with binary keys must write them as text.
