# Naming two zones narrowed a GO to neither

Found by an independent tester of the fleet's tools (a model).

## How it showed

`--place 'level-3; ramp'` cleared only `level-3/ramp`.

## Cause

`;` was taken for a break between words.

## Fix

The place is read as every other list of zones is. The plain output now also names unready devices that it leaves out.

## Test

`tests/bugs/fleet/two_zones_narrow_a_go.py`.

## Cost

A place with a comma exits 2, if the roster has zones.
