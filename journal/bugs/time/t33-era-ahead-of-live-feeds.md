# T33: A new era starts ahead of live feeds

Found by an independent tester of the fixes to timekeeping (a model).

## How it showed

An anchored mine lost its power and its quorum. The new era was 554 s ahead of feeds that had never stopped.

## Cause

[T16's fix](t16-era-date-lowers-the-ceiling.md) left the ceiling at the next multiple of ten minutes.

## Fix

The last era's tie and live bounds on true time lowered it, which caused [T40](t40-mended-feeds-turn-time-back.md). The disk is [saved every half minute](../../time/saving-every-half-minute.md) instead.

## Test

`tests/bugs/time/new_era_beside_live_feeds.toml`
