# V97: A fast computer's revocation lets in a later record with two receipts

Found by an independent tester of the fixes (a model).

## How it showed

In an anchored mine, a computer that was five minutes fast revoked a device. Its record from ten seconds later verified, with a caution, as two cut-off neighbours had signed for it.

## Cause

The date of signing was left fast on purpose, so that the same computer's seals would not seem later. Receipts, which are in true time, were held against it too.

## Fix

The date of signing is corrected, and seals are held against the computer's clock, which has [a field of its own](../../archive/a-revocation-has-a-date-on-each-clock.md).

## Test

`tests/bugs/inquiry/fast_laptop_and_two_receipts.py`, and `tests/bugs/host/fast_laptop_keeps_its_seal.py` for the other side.

## Cost

See that entry.

No date decides this any more: see [revocation by covers](../../archive/revocation-by-covers.md), whose tests replace those on clocks.
