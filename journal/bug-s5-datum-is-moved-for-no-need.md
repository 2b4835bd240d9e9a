# S5: The datum is moved for no need

Found by a reviewer of the code (a model).

## How it showed

In one mine it moved every 160 s with no fault. After a heal under load, the mine took 143 s to be tight.

## Cause

A thin datum that ailed from afar was moved back by those beside it. Each link across a heal waited for a scan of its own.

## Fix

In part, from the reviewer's sketch. Members that gave way to a worse placed heir are not chosen again, and a sleeper that has lost neighbours wakes when one comes back. The datum comes to rest, but can first move twice, which leaves 20 ms for two minutes. The first case passes, and 2 other seeds of 300 fail its limit, with 12 and 39 ms.

## Test

`tests/bugs/radio/datum_stays_put.toml` and `datum_comes_to_rest.py`. Open: `datum_stays_put_on_other_seeds.py`
