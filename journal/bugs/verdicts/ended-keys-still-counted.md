# Ended keys still counted

Found by a model that read the journal for unlisted bugs.

## How it showed

A stamp read as vouched for by neighbours that had been retired an hour before its date. A countersignature passed beside a list that revoked its certificate.

## Cause

An issuer chooses the roster that it names, so with two discarded units it can sign its own receipts. Revocation lists in the `--ca` file were passed over.

## Fix

Two holders whose keys both ended over 600 s before the stamp's date are no pair, in `verify`, the timeline and the second verifier. The stamp is then its issuer's word. At first that was only a caution, since devices that are retired while they work on behind a fall make just the same record. But what cannot be told from a forgery must not be called vouched for. Such receipts still contradict, so no finding or root changes, and bundles of 0.5 are checked by their own rule.

Revocation lists are obeyed as section 4 of RFC 3161 says.

Evidence still accepts ended keys. It is the issuer's own account, and a liar needs nobody's key to falsify that.

## Test

`inquiry/discarded_keys_vouch.py` and `tests/inquiry/test_countersignature.py`.

## Cost

With no anchor, a mine whose time is far ahead of the authority's can lose the vouching of sound records when it retires their holders.
