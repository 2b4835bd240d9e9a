# `reseat` during a fork takes the mine's time

Found by an independent tester of a fleet's upkeep (a model).

## How it showed

It signed a step, and all ten devices went into holdover.

## Cause

The census counted voters of the other branch.

## Fix

`reseat`, and a new era that rests on a census, refuse while the device holds a rival.

## Test

`fleet/reseat_on_a_fork_stops_the_time.py`
