# O12: enrolling a list again undid corrections of the draft

Found by an independent tester of the operator's tools (a model). A place and a gateway flag were both put back.

## Cause

A stale row was known by the roster's history, and a draft keeps none.

## Fix

The authority's folder keeps, in `drafted`, what each amendment of the draft replaced.

## Test

`tests/bugs/host/device_lists.py`.

## Cost

One small file.
