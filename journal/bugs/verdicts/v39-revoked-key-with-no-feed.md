# V39: With no feed, a revoked key verifies

Found by a tester of the fix of V2 (a model).

## How it showed

A stolen device stamped 20 s after its revocation. The record verified with a caution, where the last release refused it.

## Cause

The fix of V2: only true time is held against the date of a revocation.

## Fix

There is one order that needs no clock: a neighbour signs no receipt once it has the update. So a record that the mine's clock puts after its key's revocation needs two receipts, or a seal.
Without them it does not verify by itself. In an archive it is in doubt and keeps its row, since a sound device that was cut off looks the same if the mine's clock leads.
A new era can start 11 minutes ahead, which is allowed for each. Both verifiers have the rule.

Cost: in a mine whose first era leads UTC, a destroyed device's last records need their receipts, or the archive.

I also worked out the order that the roster's version gives. An entry that names the revoking version was signed after it, but its trails can be two minutes older, so only the
next entry dates the update's arrival. A stolen device has a time for only 54 s, so that would come too late to catch anything. Receipts name no version.

A revocation that is signed beside a running device [says what the mine's clock read](../../archive/a-revocation-has-a-date-on-each-clock.md), and no receipt helps a record from after that.

Open for other revocations: if two neighbours have not heard of the update, they sign. That record is the same, byte for byte, as one from before the update in a mine that leads. The same holds with a feed if
the update has no date of signing. For that reason the first case of V6, which needs such a record to be void, cannot be set up. `test_revocation.py` has V6 with feeds.

To let no receipt help such a record was then built. The case passed, and the sound record of `test_only_receipts_or_a_seal_tell_a_late_record_from_a_thiefs` failed, as would the last records of every destroyed device in a mine that leads.
That is V2 again, so it was undone. The record verifies with a caution that says that the mine's clock puts it after the revocation.

## Test

`tests/bugs/inquiry/revoked_key_with_no_feed.py`, and `test_only_receipts_or_a_seal_tell_a_late_record_from_a_thiefs` in `tests/inquiry/test_revocation.py`. That replaces a test which
asserted that such a record verifies. `tests/bugs/host/revocation_on_three_clocks.py` has a running device. The rest is `tests/bugs/inquiry/thief_whose_neighbours_have_not_heard.py`.

No date decides this any more: see [revocation by covers](../../archive/revocation-by-covers.md), whose tests replace those on clocks.
