# L55: A copy of a Python client opens another device, and `verify` gives some times as text

Found by an independent tester of the clients (a model).

## Cause

A copy of `Client()` read `$MESHTIME_DEVICE` again. `verify` converted only the top level of its result.

## Fix

A client remembers its folder, and times are converted at every level.

## Test

`tests/bugs/host/python_edges.py`

## Cost

A program that compared the times under `neighbours` as text must compare them as numbers.
