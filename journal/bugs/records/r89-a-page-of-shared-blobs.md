# R89: One bad page cost a device a block of its records

Found while mending an archive's volumes, by zeroing each page of a store in turn.

## How it showed

One page of 19 cost all 200 stamps. Most cost 20 or fewer.

## Cause

The entries of a block share their terms and evidence, which were stored once.

## Fix

A blob that 4 KiB of the device's own entries have followed is written again, and so lies in another page. The worst page then cost 105 of those 200, which had
all been made in 3 s.

Doing that for every blob took 630 bytes a stamp, over a limit of 620. Parts that serve only for 3 s get theirs after 8 KiB. Copies of others' entries get none,
as they are the spare.

## Test

In `src/device/log`: `Salvage.TheLossOfSharedBlobsCostsNoBlockAlsoOnceSomeOfItIsFreed`.
