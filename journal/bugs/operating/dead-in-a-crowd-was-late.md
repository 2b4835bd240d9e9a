# In a crowd, a dead device was only late

Found by an independent tester of the fleet's tools (a model).

## How it showed

Among 22 devices it took 591 s to be called silent.

## Cause

Each device watches 16 neighbours. The gateway took any neighbour's failure to report a loss as a sign of life.

## Fix

A neighbour that has named only others does not speak for the device. Leaving out those that have named nobody too was tried, and called late devices dead.

## Test

`tests/bugs/fleet/dead_device_is_only_late.py`.

## Cost

One that nobody has named is silent after 95 s, unless other reports are known to be late.
