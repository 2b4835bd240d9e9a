# S23: A squatter keeps a datum of three wide

Found by a reviewer of the tests (a model).

## How it showed

The test of `datum-of-three-wide.toml` passed on its one seed, and failed on 4 of 6 others. So the product is wrong, and the seed was lucky.

## Cause

Not traced. The datum stays with the liar, or moves again and again.

## Fix

Open: no fix has been tried. 

## Test

`tests/bugs/time/squatter_in_a_datum_of_three.py`
