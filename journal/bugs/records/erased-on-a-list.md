# Devices erased the last copy on the word of a list

Found by an independent tester of the archive (a model).

## How it showed

A sector of the surface archive went bad. `mirror --relieve` went on confirming all that the gateway had retired, and devices erased 14 stamps that were then nowhere.

## Cause

The confirmation went by `.list` files, and was one date for everything.

## Fix

Each retired segment is confirmed by itself, once its entries are read back: [one proof](../../archive/one-proof.md).

## Test

`tests/bugs/archive/last_copy_is_erased_on_a_list.py`.

## Cost

A relieving mirror reads all that its gateways have retired about once a day, and `collect --keep-days` at each run.
