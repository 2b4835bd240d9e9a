# S23: A squatter keeps a datum of three wide

Found by a reviewer of the tests (a model).

## How it showed

The test of `datum-of-three-wide.toml` passed on its one seed, and failed on 4 of 6 others. So the product is wrong, and the seed was lucky.

## Cause

On seeds 2, 3 and 6 the mine is 280 to 350 µs wide before the lie begins. With two neighbours each way, one link with a bias of 300 µs puts the physical limit at 268 to 396 µs.

## Fix

The test was wrong, and the product is unchanged. With no biased links, all six seeds are under 100 µs. With them, each is held to a quarter more than its width before the lie.

## Test

`tests/bugs/time/squatter_in_a_datum_of_three.py`
