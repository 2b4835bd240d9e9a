# V20: An earlier collection hid a missing disk

Found by an independent tester of the inquiry (a model).

## How it showed

With a routine collection in the archive, the accident's timeline had no warning. Without it, it had seven.

## Cause

A device was uncovered only if its logs ended 15 minutes before the median device's, and the median was the old collection.

## Fix

It is uncovered if they end three minutes before those of two others. A running device writes its journal every two.

## Test

`tests/inquiry/test_coverage.py`: `test_an_earlier_collection_does_not_hide_a_missing_disk`.
