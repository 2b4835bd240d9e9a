# Ended keys still counted

Found by a model that read the journal for unlisted bugs.

## How it showed

A stamp read as vouched for by neighbours that had been retired an hour before its date. A countersignature passed beside a list that revoked its certificate.

## Cause

An issuer chooses the roster that it names, so with two discarded units it can sign its own receipts. Revocation lists in the `--ca` file were passed over.

## Fix

`verify` and the second verifier add a caution if two holders' keys ended over 600 s before the stamp's date. The verdict cannot change: devices that are retired while they work on behind a fall make just the same record. The timeline has no such caution, as its cells are fixed by the bundles that exist. Revoking both units takes the pair away everywhere.

Revocation lists are obeyed as section 4 of RFC 3161 says.

Evidence still accepts ended keys. It is the issuer's own account, and a liar needs nobody's key to falsify that.

## Test

`inquiry/discarded_keys_vouch.py` and `tests/inquiry/test_countersignature.py`.

## Cost

With no anchor, a mine whose time is far ahead of the authority's can get the caution on sound records.
