# A failed sync hid a batch's ids

Found by an independent tester of power cuts (a model).

## How it showed

Three stamps were issued, and `stamp` gave only the error.

## Cause

The folder's sync threw past the code that names each stamp.

## Fix

Its failure is now each record's, with the id to fetch.

## Test

`power/failed_sync_hides_a_batchs_ids.py`.

## Cost

None.
