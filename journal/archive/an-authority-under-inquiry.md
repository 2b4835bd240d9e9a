# An authority that is under inquiry, or has lost its key

A spare key can only name a successor, and a revocation spared records that were witnessed or sealed before it.

**Status:** Partly replaced: [covers](revocation-by-covers.md) now decide which records stand.

## Problem

`roster revoke --effective` reaches back, as it must for a stolen device. An operator used it to void a sealed record that four neighbours had signed for.
The update did not say when it was made. Revoking the witnesses struck out their receipts in the same way, and `collect` then refused the entry altogether.

## Options

| rule for a record that a revocation reaches back to | result |
| --- | --- |
| always a caution | a thief's records verify for ever |
| keep it if two neighbours signed, whenever that was | needs no date, but a revoked device's stamps verify until the update reaches its neighbours, which a cut can put off for days |
| keep it if they signed before the update's date, or a seal under an earlier roster covers it (chosen) | the date is the authority's word, and the seal is not |

An update of an older format has no date, so it gets the second rule. The signature and the revocation are now judged apart: an archive takes in
whatever is signed, and the audit says what is void.

## The spare key

A spare that could sign anything would be a second authority, and a lost key would go on counting. So it can only name a successor. The founding key
stays as the mine's name, since every record and pin holds it. A new mine's spare is in the founding list, so that `seal` still makes version 1.

Opening a roster checks only the last update's signature, as each holds the digest of the one before. That is unsafe once an update can change the key:
a stranger could name itself and sign the end. Those updates are now checked too.
