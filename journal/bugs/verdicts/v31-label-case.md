# V31: `--label` folded only A to Z

Found by an independent tester of the inquiry (a model) and an independent tester who followed other projects' bug reports (a model).

## How it showed

It listed 5 of 12 events, with exit 0.

## Cause

It folded bytes.

## Fix

It uses `fold_case`.

## Test

`tests/inquiry/test_live.py`: `test_labels_and_places_stay_text`.
