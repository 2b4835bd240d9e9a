"""Takes a record through the steps of "Verifying a record" in docs/formats-records.md."""

from collections.abc import Container, Iterable, Sequence
from hashlib import sha256
from typing import NamedTuple

from .answer import Answer
from .civil import show_time
from .entry import Binding, Entry, Stamp, choose_stamp, protected_header, read_entry, read_envelope, to_be_signed
from .evidence import open_evidence
from .names import named
from .neighbours import USUAL_AGE, Neighbours, at_stamp
from .receipts import KEY_DATE_SLACK, Place, Receipt, Testimony, receipt_problem, too_early
from .roster import Device, Roster
from .wire import SECOND, Refused, Start, counter, require, signed_by

ERA_LEAD = 660 * SECOND
MAY_FOLLOW_REVOCATION = ("by the mine's clock it was made after its key was revoked, and neither a seal nor its "
                         "receipts place it before the update. So a thief may have made it, or that clock was ahead "
                         "of UTC")


class Verified(NamedTuple):
    id: str
    issuer: Start
    roster_version: int
    stamp: Stamp
    caution: str | None
    neighbours: Neighbours
    device: Device


def _check_terms(entry: Entry, roster: Roster) -> None:
    version = entry.roster_version
    require(entry.authority == roster.authority, "the record is from another mine")
    require(1 <= version <= roster.version, "the roster does not have the record's version")
    require(entry.binding in (None, Binding(roster.heads[version - 1], *roster.calendar(version))),
            "the record was signed under another roster of that version")
    require(entry.terms == roster.terms, "the record's terms are not the roster's")


def is_anchored(entry: Entry) -> bool:
    return any(stamp.answer.anchored for stamp in entry.stamps)


def _held_before(entry: Entry, receipts: Iterable[Receipt], signed: int | None, roster: Roster) -> bool:
    """An update may have been signed at any time if it has no date, or one from before there was a roster."""
    if signed is not None and signed < roster.eras[0].effective - KEY_DATE_SLACK and not roster.mesh_time_dates:
        signed = None
    anchored = is_anchored(entry) or roster.mesh_time_dates

    def early(said: Testimony) -> bool:
        return any(latest < (2**63 if signed is None else signed) for latest in (
            *([said.held.latest] if said.held and anchored else []),
            *([said.truth.latest + said.age] if said.truth and said.age is not None else [])))

    holders = {each.said.holder for each in receipts
               if each.hash == entry.hash and early(each.said) and not receipt_problem(each, roster, anchored)}
    return len(holders) > roster.terms.tolerated_faults


def check_entry(entry: Entry, payload: bytes, signature: bytes, roster: Roster, receipts: Iterable[Receipt] = (),
                spared: bool = False) -> str:
    """Checks the terms and the signature of the entry read from `payload`. Returns any caution about the key.

    `spared`: it is known to be older than any revocation.
    """
    _check_terms(entry, roster)
    device = roster.device(entry.issuer.device, entry.roster_version)
    live = {key.public: key for key in device.keys if key.live_in(entry.roster_version)}
    signer = signed_by(live, to_be_signed(protected_header(entry.issuer.device), payload), signature)
    if signer is None:
        raise Refused("the signature is not by a live key of the issuer")
    key = live[signer]
    number = entry.issuer.device
    dates = [date for stamp in entry.stamps
             if (date := stamp.answer.date if roster.mesh_time_dates else stamp.answer.true_interval)]
    early = too_early(key, number, min(date.latest for date in dates)) if dates else ""
    if revoked := device.revoked:
        words = f"device {number}'s key was revoked from {show_time(revoked.effective, 'UTC')}" + (
            "" if revoked.signed is None else f", by an update signed at {show_time(revoked.signed, 'UTC')}")
        hint = "; by the mine's clock, which may be far from UTC, it was made after then" * any(
            revoked.seems_in_effect(stamp.answer, stamp.era, 0) for stamp in entry.stamps if not roster.mesh_time_dates)
        if all(date.earliest < revoked.effective for date in dates):
            return (early or f"{words}; whoever holds it could have backdated this, so rely on it only with a "
                             "neighbour's receipt or an archive from before then") + hint
        words += "; that reaches back to this record"
        require(spared or _held_before(entry, receipts, revoked.signed, roster),
                f"{words}, and neither a seal nor its receipts place it before the update")
        words += (", but a seal or its receipts place it before the update" if roster.mesh_time_dates
                  else ", which stands only on a seal under an earlier roster, or on its receipts")
        return (early or words) + hint
    if early or not key.ended or all(date.earliest < key.ended.effective for date in dates):
        return early
    return (f"device {number} signed with a key that was retired from {show_time(key.ended.effective, 'UTC')}; "
            "either it had not yet heard, or somebody else holds that key")


def check_stamp(entry: Entry, stamp: Stamp, roster: Roster,
                receipts: Iterable[Receipt]) -> tuple[Neighbours, list[str]]:
    """Checks the stamp's answer against its evidence. Returns what its witnesses say, and any cautions."""
    evidence = open_evidence(stamp.parts, entry.issuer, roster, entry.roster_version)
    derived = evidence.answer(counter(stamp.counter), stamp.answer.time)
    for field, stated, proven in zip(Answer._fields, stamp.answer, derived):
        require(stated == proven, f"the record's {field} is {stated}, but its evidence gives {proven}")
    require(not derived.interval or stamp.era == roster.era(entry.roster_version),
            "the record's era is not its roster's")
    neighbours, cautions = Neighbours((derived.interval, derived.group_interval, derived.true_interval)), []
    for witness, said in evidence.claims(stamp.counter):
        neighbours.hear_claim(witness, said)
    for receipt in receipts:
        here = receipt.place == Place(*entry.issuer, entry.stream, entry.seq)
        if problem := receipt_problem(receipt, roster, is_anchored(entry)) if here else "it is for another record":
            cautions.append(f"device {receipt.said.holder}'s receipt was set aside: {problem}")
        elif receipt.hash == entry.hash:
            neighbours.hear(at_stamp(receipt.said, entry.stamps, stamp))
        else:
            neighbours.contradicting.add(receipt.said.holder)
    cautions += [f"{roster.describe(witness)} contradicts it, so either it or the issuer was faulty"
                 for witness in sorted(neighbours.contradicting)]
    if (neighbours.most_backdated() or 0) > USUAL_AGE:
        cautions.append("neighbours first saw it long after its stated time")
    return neighbours, cautions


def require_unrefuted(neighbours: Neighbours, roster: Roster | None = None) -> None:
    """With a `roster`, a revoked witness only puts the stamp in doubt, as a thief can give a receipt any date."""
    against = sorted(each for each in neighbours.contradicting
                     if not roster or roster.mesh_time_dates or not roster.devices[each].revoked)
    require(len(against) < 2, f"its time is contradicted by what devices {against} signed. That shows it false only "
                              "if they were near its issuer")


def _may_follow_revocation(entry: Entry, holders: int, roster: Roster) -> bool:
    """With no true time, only the receipts of neighbours that had not heard of it tell a record from a thief's."""
    revoked = roster.devices[entry.issuer.device].revoked
    if revoked and any(revoked.precedes(stamp.answer, stamp.era) for stamp in entry.stamps):
        return True
    if not revoked or revoked.signed is not None and revoked.signed < roster.eras[0].effective - KEY_DATE_SLACK:
        return False
    return holders <= roster.terms.tolerated_faults and any(
        revoked.seems_in_effect(stamp.answer, stamp.era, ERA_LEAD) for stamp in entry.stamps)


def verify(record: bytes, roster: Roster, event: bytes | None = None, receipts: Sequence[Receipt] = (),
           spared: Container[bytes] | None = None) -> Verified:
    """Raises Refused unless the signatures hold, the evidence gives the stated answer and no two witnesses deny it.

    `spared` has the entries of its archive that were sealed before a revocation. A record by itself has None.
    """
    protected, unprotected, payload, signature = read_envelope(record)
    entry = read_entry(payload)
    require(protected == protected_header(entry.issuer.device), "the protected header is not the issuer's")
    about_key = check_entry(entry, payload, signature, roster, receipts, entry.hash in (spared or ()))
    entry = named(entry, roster)
    name, stamp = choose_stamp(entry, unprotected)
    neighbours, cautions = check_stamp(entry, stamp, roster, receipts)
    require_unrefuted(neighbours, roster)
    if _may_follow_revocation(entry, len(neighbours.holders()), roster):
        require(spared is not None, MAY_FOLLOW_REVOCATION)
        cautions += [MAY_FOLLOW_REVOCATION] * (entry.hash not in (spared or ()))
    require(event is None or sha256(event).digest() == stamp.digest, "the event is not the one that was stamped")
    device = roster.devices[entry.issuer.device]
    caution = "; ".join(filter(None, [about_key, *cautions, device.place_caution(entry.roster_version, stamp.answer)]))
    return Verified(name, entry.issuer, entry.roster_version, stamp, caution or None, neighbours, device)
