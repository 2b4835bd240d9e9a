# Revocation goes by covers

The authority signs which entries of a revoked device it still trusts, and no clock decides.

Replaces [a date on each clock](a-revocation-has-a-date-on-each-clock.md).

## The problem

Version 0.4 held a revoked device's records against dates on three clocks, with receipts and seals as further evidence. Each fix moved the error somewhere else. A thief's record verified if
two neighbours had not heard (V39). A sound one failed if the mine's clock led the laptop's (V91, V130). A backdated one exited 0 with a caution, and so did every sound record of a device
that had merely been taken out, so the caution said nothing. A sound record in a mine that leads, and a thief's in one that does not, are the same bytes: a fact was missing.

## The decision

The authority signs that fact: which entries it still trusts. All others are in doubt, and keep their rows. A key that nobody else has is *retired* instead, which touches no record.

| what a cover could be | result |
| --- | --- |
| a position in the log | a thief can sign a fork below it |
| the hash of the last entry | a proof is every later entry, of about a kilobyte each |
| one root over all of a device's entries | the smallest, but no other archive, nor the same one later, can rebuild the leaves |
| the device's own checkpoints | they lag by one to five minutes, and need the log from entry 0 |
| **a run of one log, with its root and its last hash** | about 80 bytes a start. The root gives short proofs. The hash picks the true side of a fork, and still serves above a lost entry |

`--through` follows only hashes: `prev` within a start, and `follows` between starts. I first meant to cover the journal too, up to the same counter reading. But nothing links to a journal,
and a thief can write its unarchived tail with any readings. So only `--all` covers journals.

## A seal is no cover

The plan was to let records under an earlier seal verify, so that an authority under inquiry cannot disown them. That fails both properties that were wanted.
Anybody can seal a thief's disk under the old roster, and a stolen gateway never hears of its revocation (V41), so only a clock says that a seal is earlier. And one that truly is earlier may
still come after the theft. The price: an authority can put sound records in doubt. It cannot hide them, their witnesses' bounds stay, and they verify under the roster in an earlier bundle.

## Smaller choices

| choice | why |
| --- | --- |
| With an archive, `revoke` wants `--through` or `--all` | A cover cannot be taken back, and a thief's entries reach gateways too |
| With none, it still revokes | Shutting the key out must not wait. `roster cover` comes later |
| `retire` needs `--for-good` to end a device | Otherwise a repeated command would end one whose rotation had just been finished |
| `--effective` stays, as a note | A script that shuts out a stolen key must not start to fail |
| A revoked key's fork or overlap is a caution | As a fault, it let the thief void the covered entries |
| A receipt counts if its key was live in the record's roster | That replaces its dates. A later key may still cast doubt, or a liar could escape its witnesses by naming an old roster |
| A retired key's record from long after its end keeps a caution | It is the only sign of a discarded unit in use. It changes no exit code |

## What went wrong on the way

A sealed archive of 0.4 with a revocation lost its root when it was bundled again. That release had set receipts aside for their dates, and so called three runs `unwitnessed`, which now had
no evidence. Only a sample made by the old programs showed it. The second verifier keeps the old wording in `early.py`, and reads which entries were void from the bundle's own audit, which is then a fault.

## Tests

`tests/inquiry/test_revocation.py`, on real daemons with and without feeds: three clocks, and each record alone, in the archive and in a bundle, by both verifiers.
`Tampering.AThiefsFork...`, `CoverProof.*`, and `tests/bugs/inquiry/revocation_by_dates_of_an_old_release.py`.

`test_any_revocation.py` draws mines, restarts, dates, seals and covers, and knows from the lab's truth which records must stand. 42c1d7e fails its four seeds, given the authority's key that its lab did not save. In two, records with no cover
stand. In two it refuses an `--effective` that is before `--date`, as it asked the computer's clock. That was still so, and was cured. Twelve seeds pass.
