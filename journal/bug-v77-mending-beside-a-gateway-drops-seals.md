# V77: Mending beside a gateway drops seals

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

It is what the fixes of V11 and V51 left.

## Cause

Seals are copied only if exactly one source is an archive.

## Fix

Open: no fix has been tried. 

## Test

`tests/bugs/inquiry/mending_beside_a_gateway_drops_seals.py`
