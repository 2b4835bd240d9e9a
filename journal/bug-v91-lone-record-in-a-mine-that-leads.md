# V91: A sound record with no receipts fails after its key's revocation

Found by a tester of the fix of V39 (a model).

## How it showed

With no feed, a device stamped while cut off, and was destroyed. It was revoked by a clock 35 s behind the mine's, and its record did not verify.

## Cause

The fix of V39. That record and roster are the same as those of V39's thief, so the two promises conflict, and any slack only moves the line between them.

## Fix

Open. I kept the fix: to say "not verified", and why, proves nothing false, 0.3 did the same, and an archive still lists the stamp, in doubt.

## Test

`tests/bugs/inquiry/lone_record_in_a_mine_that_leads.py`
