# L51: A ticker that changes its period is told of a new era

Found by an independent tester of the clients (a model). It came with the fix that makes ticks fail at a new era.

## How it showed

A C program of 0.3 that switched between 100 Hz and 10 Hz was refused, in era 0.

## Cause

The era was kept as how far `next_ns` lay past a tick, so any other period read as another era.

## Fix

The era takes the place of the last three digits of `next_ns`.

## Test

`tests/bugs/host/ticker_changes_its_period.py`

## Cost

None.
