# V39: With no feed, a revoked key verifies

Found by a tester of the fix of V2 (a model).

## How it showed

A stolen device stamped 20 s after its revocation. The record verified with a caution, where the last release refused it.

## Cause

The fix of V2: only true time is held against the date of a revocation.

## Fix

Open. The caution says when the mine's clock puts the record after the revocation. I kept the fix, as voiding a destroyed device's sound records is worse,
and a thief could always get the same caution by backdating. To tell the two apart, a revocation would have to carry mesh time as well, which needs a new
format of roster and a running device.

## Test

`tests/bugs/inquiry/revoked_key_with_no_feed.py`
