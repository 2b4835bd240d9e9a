# Nothing was known of the order in a retired segment

Found by an independent tester of the archive (a model).

## How it showed

An old catalogue was believed for a new archive, and listed 0 of 60 events with exit 0. Another tester (a model) saw `events` pass over a retired alarm in silence, and report a loss when only receipts were retired.

## Cause

Any cursor that fell in a retired segment was accepted. A gap was counted in items, and only before a later arrival.

## Fix

The remains keep the salts, and where the last stamp arrived. A gap at the end counts too.

## Test

`tests/bugs/archive/old_catalogue_hides_events.py`, `tests/bugs/public/retired_tail_is_passed_in_silence.py`, `tests/bugs/public/quiet_cursor_is_told_of_a_loss.py`.

## Cost

Segments that 0.5 retired have no salts, so a cursor in one is still taken on trust.
