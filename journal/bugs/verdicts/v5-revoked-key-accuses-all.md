# V5: One key put the whole mine in doubt

Found by a reviewer of the inquiry (a model).

## How it showed

After a seal and a revocation, the stolen key signed one journal entry that accused every device for all time. Every stamp was in doubt.

## Cause

Any soundly signed accusation counted, whoever and wherever its accuser was.

## Fix

An accusation is set aside if others' trails show its accuser to be over two hops away. So is a revoked key's, unless it was sealed in time, or is from a
start that another device heard and from before the revocation reaches back to. `rewritten`, `lost tail` and `trace` leave out what a key signed after its
revocation. The manifest lists who was set aside, so that excerpts agree.

I first set aside whatever a seal from before the revocation lacked. That was wrong: a routine seal, a fall, and the revocation of the buried devices would
have struck out the true witnesses.

With an archive, a receipt from over two hops away can only date a record. That needs its holder to be seen elsewhere, since a new neighbour's links may
all be in the trails that an accident took. No receipt is set aside in `field-tunnel.toml` or `examples/accident.toml`.

Still open: with no archive, two dishonest keys anywhere can refute a true record, and three can vouch for a false one. `verify` then has only the record
and the roster, which say nothing of who is near whom. Two that are within two hops of the issuer, on either side of it, can do so even with one.

A revoked key's receipts and trails counted if it dated them early enough, so two stolen neighbours could refute a sound record. Now a revoked witness only puts a stamp in doubt,
unless its receipt was sealed in time, and `trace` contradicts a stamp only if it still does without such trails. An authority gains little by revoking honest witnesses: the stamp stays in doubt.
The tests are `RevokedWitnessesCanOnlyPutAStampInDoubtUnlessTheyWereSealed` and `TheTrailsOfRevokedKeysDoNotContradictAStamp`.

For the rest I considered counting only witnesses that the record's evidence names. That is the issuer's own account, so a liar would leave out those who refute it, and a forgery would be only in doubt.

That was then built. `verify` no longer refused the true record, but evidence names only the few neighbours that set its edges. Of 192 stamps of `examples/accident.toml`, 14 had two holders among them,
so honest neighbours could have refuted under a tenth of forgeries. It was undone.

No rule can do better. A true record with two far lies, and a forgery with two honest receipts, differ only in where the signers were, and the only account of that is the issuer's. To let two that vouch outweigh
two that deny fails too: one dishonest issuer gets both from honest neighbours, by handing a postdated stamp to two of them early and to two late. So the refusal stays, as the safe side.
Without an archive, `verify` now says that it shows the record false only if those devices were near, and that it has not checked where those that vouch were.

## Test

`tests/inquiry/tampering_test.cpp`: `AnAccusationFromFarAwayIsSetAside`, `ARevokedKeysAccusationFromAStartThatNobodyHeardIsSetAside` and
`TwoKeysFromFarAwayDoNotRefuteAStampInAnArchive`. The rest is `DISABLED_TwoKeysFromFarAwayDoNotRefuteARecordByItself`.
