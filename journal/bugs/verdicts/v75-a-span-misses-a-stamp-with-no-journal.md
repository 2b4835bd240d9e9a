# V75: A span misses a stamp with no journal

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

The mine's clock was an hour off. With 30 s more and a clean stop, the span warned. Version 0.3 does it too.

## Cause

That the mine's clock is astray is learnt only from trails.

## Fix

Stamps and receipts show it too. Cost: where the roster has an anchor, every command that opens an archive reads the logs of stamps once more.

The margin by which a loss may hide a stamp in a span was 120 s, though a capture can wait 150 s. It is 160 s, and stays 120 s for earlier bundles.

## Test

`tests/bugs/inquiry/span_misses_a_stamp_with_no_journal.py`
