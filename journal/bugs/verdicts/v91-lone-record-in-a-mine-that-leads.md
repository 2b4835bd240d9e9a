# V91: A sound record with no receipts fails after its key's revocation

Found by a tester of the fix of V39 (a model).

## How it showed

With no feed, a device stamped while cut off, and was destroyed. It was revoked by a clock 35 s behind the mine's, and its record did not verify.

## Cause

The fix of V39. That record and roster are the same as those of V39's thief, so the two promises conflict, and any slack only moves the line between them.

## Fix

A revocation that is signed beside a running device [says what the mine's clock read](../../archive/a-revocation-has-a-date-on-each-clock.md), and the record is held against that.

Open for other revocations. I kept the fix of V39: to say "not verified", and why, proves nothing false, 0.3 did the same, and an archive still lists the stamp, in doubt.

To let such a record verify, with a caution, was then built. The case passed, and the thief's record of `tests/bugs/inquiry/revoked_key_with_no_feed.py` verified too, so it was undone.
No slack can part the two: by the mine's clock the sound record is about 120 s after its revocation, and the thief's only 5 s.

## Test

`tests/bugs/host/revocation_on_three_clocks.py`. Open: `tests/bugs/inquiry/lone_record_in_a_mine_that_leads.py`

No date decides this any more: see [revocation by covers](../../archive/revocation-by-covers.md), whose tests replace those on clocks.
