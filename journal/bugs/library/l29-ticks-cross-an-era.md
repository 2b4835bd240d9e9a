# L29: Ticks cross an era

Found by an independent tester of the clients (a model).

## How it showed

After a new era dated an hour on, the next tick said that 3,628 were missed in 30 s.

## Cause

A ticker keeps its last tick, but not that tick's era.

## Fix

The ticker keeps its era, and fails once when that changes. Its layout is part of the library's interface and has no room, so the era is kept in how
far `next_ns` lies past a tick. A period is at least 1 us, which leaves room for 1,000 eras.

## Test

`tests/bugs/host/ticks_across_an_era.py`

## Cost

None.
