# L29: Ticks cross an era

Found by an independent tester of the clients (a model).

## How it showed

After a new era dated an hour on, the next tick said that 3,628 were missed in 30 s.

## Cause

A ticker keeps its last tick, but not that tick's era.

## Fix

Open: no fix has been tried. It should refuse.

## Test

`tests/bugs/host/ticks_across_an_era.py`
