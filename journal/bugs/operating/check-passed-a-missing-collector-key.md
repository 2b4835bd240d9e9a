# `--check` passed a missing collector key

Found by an independent tester of recorded load (a model).

## How it showed

It said only ok.

## Cause

Only the running gateway read the key.

## Fix

The check reads it by the same function, and warns. The daemon still starts, as the key may come later.

## Test

`recorder/check_passes_a_missing_collector_key.py`.

## Cost

None.
