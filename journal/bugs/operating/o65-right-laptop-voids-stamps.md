# O65: A right date is moved back to a slow mine's clock

Found by an independent tester of the fixes (a model).

## How it showed

In a mine whose clock was an hour slow, `roster revoke` and `retire` took effect an hour before they were asked for. That voided earlier stamps and receipts that had bounds on true time.

## Cause

The fix of V91 took an unanchored mine's time if it was at most ten minutes later than the computer's, and a later change dropped the test that it was later at all.

## Fix

A date is never moved back to the mine's clock, which has [a field of its own](../../archive/a-revocation-has-a-date-on-each-clock.md).

## Test

`tests/bugs/host/revocation_on_three_clocks.py`

## Cost

See that entry.

No date decides this any more: see [revocation by covers](../../archive/revocation-by-covers.md), whose tests replace those on clocks.
