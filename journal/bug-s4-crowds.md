# S4: A group cannot cross a crowd

Found by a reviewer of the code (a model).

## How it showed

With 16 neighbours each, two groups stayed side by side. Sixty devices on one channel had no time.

## Cause

Partners were chosen blindly, so at the front nobody had two in the better group.

Sixty beacons fill half of one channel. Messages queued among them, and each move to a better slot caused others.

## Fix

A device that hears of a better group from one neighbour takes up to four more partners.

A room whose beacons take over 44% of the round is packed: any free slot will do, introductions go in turn, and messages keep to the end of the round and wait while the air is three quarters full.
Sixty are tight after 120 to 220 s on four seeds, at 70 to 80 µs, but on one of them the lease then runs out. Packing from 42% or less kept it on all four, and cost a smaller room its lease: see S63. The parts were not measured alone.

## What failed

Letting votes go first, as elsewhere on one channel, and asking before each. They filled what the beacons leave, and on one seed of four the lease ran out.

## Test

`tests/bugs/radio/group_crosses_a_crowd.toml` and `sixty_in_one_room.toml`. Open: `sixty_on_another_seed.py`
