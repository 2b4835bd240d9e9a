# V71: A late seal of a gateways archive

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

It is what the fix of V41 left. Version 0.3 does it too.

## Cause

A seal is dated by its sources, and a gateway's line is dated when its daemon started.

## Fix

Open: no fix has been tried. The sealed stamps' own true times could date it.

## Test

`tests/bugs/inquiry/late_seal_of_a_gateways_archive.py`
