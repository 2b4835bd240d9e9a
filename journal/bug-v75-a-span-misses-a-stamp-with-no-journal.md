# V75: A span misses a stamp with no journal

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

The mine's clock was an hour off. With 30 s more and a clean stop, the span warned. Version 0.3 does it too.

## Cause

That the mine's clock is astray is learnt only from trails.

## Fix

Open: no fix has been tried. 

## Test

`tests/bugs/inquiry/span_misses_a_stamp_with_no_journal.py`
