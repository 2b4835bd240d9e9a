# S5: The datum is moved for no need

Found by a reviewer of the code (a model).

## How it showed

In one mine it moved every 160 s with no fault. After a heal under load, the mine took 143 s to be tight.

## Cause

A thin datum that ailed from afar was moved back by those beside it. Each link across a heal waited for a scan of its own.

## Fix

First from the reviewer's sketch: members that gave way to a worse placed heir are not chosen again, and a sleeper that has lost neighbours wakes when one comes back. The datum then came to rest, but could first move twice, which left 20 ms for two minutes in 2 seeds of 300.

The first move had no cause at all. Behind a bad link, a ruler's bounds are wide and their middle is off. A thin datum counted both against the member, which was sound. It counts the larger.

The second move, back to the feeds, was the costly one. A datum of three has no line to spare, so if one is crowded out, pledges to it end in the cone of holdover. On small frames, a leased thin datum is not moved for its place. That alone left 1 seed of 80 wide, and the test's own seed. With both, no hand-over is wide in 300 seeds. One of those is wide from its start, which is [S42](s42-pledges-far-apart.md).

## Test

`tests/bugs/radio/datum_stays_put.toml`, `datum_comes_to_rest.py` and `datum_stays_put_on_other_seeds.py`
