# Parked spares made a small mine count as large

Found by an independent tester of the fixes (a model).

## How it showed

With 12 devices, 10 parked spares and one gateway, an archived stamp stayed exposed.

## Cause

`Context::census` counted every fixed device in the roster.

## Fix

It leaves out those that are parked.

## Test

`tests/bugs/records/parked_spares_make_a_small_mine_exposed.py`.

## Cost

None.
