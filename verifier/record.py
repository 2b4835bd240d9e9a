"""Takes a record through the steps of "Verifying a record" in docs/formats-records.md."""

from collections.abc import Container, Iterable, Sequence
from dataclasses import replace
from hashlib import sha256
from typing import NamedTuple

from .answer import Answer
from .civil import show_time
from .entry import Binding, Entry, Stamp, choose_stamp, protected_header, read_entry, read_envelope, to_be_signed
from .evidence import open_evidence
from .names import named
from .neighbours import LATE_KEY, RECEIPT, USUAL_AGE, Neighbours, at_stamp
from .receipts import Place, Receipt, signing_key
from .roster import Device, Key, Roster
from .survey import Survey
from .wire import SECOND, Refused, Start, counter, require, signed_by

KEY_DATE_SLACK = 600 * SECOND


class Verified(NamedTuple):
    id: str
    issuer: Start
    roster_version: int
    stamp: Stamp
    caution: str | None
    neighbours: Neighbours
    device: Device
    in_doubt: bool


def history_of(entry: Entry, newest: Roster) -> Roster:
    """The roster, or the branch that it has merged, under which the entry was signed."""
    return entry.binding and newest.find(entry.roster_version, entry.binding[0]) or newest


def _first_key(entry: Entry, roster: Roster) -> Key:
    then = history_of(entry, roster).devices[entry.issuer.device]
    return next(key for key in roster.devices[entry.issuer.device].keys if key.public == then.keys[0].public)


def number_now(entry: Entry, roster: Roster) -> int:
    """A merge may have given its issuer another."""
    heir = _first_key(entry, roster).heir
    return entry.issuer.device if heir is None else heir


def issuer_of(entry: Entry, roster: Roster) -> Device:
    """It has the names and places that the entry's own branch gave it."""
    then = history_of(entry, roster).devices[entry.issuer.device]
    return replace(roster.devices[number_now(entry, roster)], names=then.names, places=then.places)


def survey_for(entry: Entry, roster: Roster) -> Survey:
    return Survey(roster, history_of(entry, roster), entry.roster_version)


def _check_terms(entry: Entry, roster: Roster) -> None:
    version = entry.roster_version
    require(entry.authority == roster.authority, "the record is from another mine")
    require(1 <= version <= roster.version, "the roster does not have the record's version")
    require(entry.binding in (None, Binding(roster.heads[version - 1], *roster.calendar(version))),
            "the record was signed under another roster of that version")
    require(entry.terms == roster.terms, "the record's terms are not the roster's")


def check_entry(entry: Entry, payload: bytes, signature: bytes, roster: Roster) -> Key:
    """Checks the terms and the signature of the entry read from `payload`. Returns the key that signed it."""
    history, number = history_of(entry, roster), entry.issuer.device
    _check_terms(entry, history)
    live = [key.public for key in history.device(number, entry.roster_version).keys
            if key.live_in(entry.roster_version)]
    signer = signed_by(live, to_be_signed(protected_header(number), payload), signature)
    require(signer, "the signature is not by a live key of the issuer")
    return [key for key in roster.devices[number].keys if key.public == signer][-1]


def too_early(key: Key, device: int, latest: int) -> str:
    if key.began is None or latest + KEY_DATE_SLACK >= key.began:
        return ""
    return (f"it is dated before {show_time(key.began, 'UTC')}, when the key of device {device} that signed it "
            "came in, so one of those dates is false")


def retired_before(key: Key, device: int, time: int) -> str:
    if not key.ended or time <= key.ended.effective:
        return ""
    return (f"device {device} signed with a key that was retired from {show_time(key.ended.effective, 'UTC')}; "
            "either it had not yet heard, or somebody else holds that key")


def key_caution(entry: Entry, key: Key, roster: Roster) -> str:
    """Not empty if the entry's own bounds on true time lie well outside the key's term."""
    number = entry.issuer.device
    for date in filter(None, (stamp.answer.true_interval for stamp in entry.stamps)):
        late = "" if roster.owner(number, key).revoked else retired_before(key, number, date.earliest - KEY_DATE_SLACK)
        if caution := too_early(key, number, date.latest) or late:
            return caution
    return ""


def disowned(entry: Entry, key: Key, roster: Roster, covered: Container[bytes]) -> str:
    """Not empty if a thief may have made it."""
    if not roster.owner(entry.issuer.device, key).revoked or entry.hash in covered:
        return ""
    return (f"device {entry.issuer.device} was revoked, and nothing here shows that the authority covers this entry, "
            "so a thief may have made it")


def retry_caution(stamp: Stamp) -> str:
    return stamp.may_be_a_retry * ("it may be a retry: its issuer could not rule out an earlier try, so its event came "
                                   "no later than this")


def check_stamp(entry: Entry, stamp: Stamp, roster: Roster, receipts: Iterable[Receipt],
                survey: Survey | None = None, ended_keys_vouch: bool = False) -> tuple[Neighbours, list[str]]:
    """Checks the stamp's answer against its evidence. Returns what its witnesses say, and any cautions."""
    history, survey = history_of(entry, roster), survey or survey_for(entry, roster)
    evidence = open_evidence(stamp.parts, entry.issuer, history, entry.roster_version)
    derived = evidence.answer(counter(stamp.counter), stamp.answer.time)
    for field, stated, proven in zip(Answer._fields, stamp.answer, derived):
        require(stated == proven, f"the record's {field} is {stated}, but its evidence gives {proven}")
    require(not derived.interval or stamp.era == history.era(entry.roster_version),
            "the record's era is not its roster's")
    neighbours = Neighbours(entry.issuer.device, (derived.interval, derived.group_interval, derived.true_interval),
                            survey)
    cautions, ended = [], set()
    date = derived.true_interval.earliest if derived.true_interval else stamp.answer.time
    for witness, said in evidence.claims(stamp.counter):
        neighbours.hear_claim(witness, said)
    for receipt in receipts:
        here, key = receipt.place == Place(*entry.issuer, entry.stream, entry.seq), signing_key(receipt, roster)
        if not here or not key:
            cautions.append(f"device {receipt.said.holder}'s receipt was set aside: "
                            + ("its signature is false" if here else "it is for another record"))
            continue
        if key.ended and key.heir is None and date is not None and key.ended.effective + KEY_DATE_SLACK < date:
            ended.add(receipt.said.holder)
        if (live := survey.live_keys(receipt.said.holder)) != []:
            weight = RECEIPT if key.public in (live or ()) else LATE_KEY
            if receipt.hash == entry.hash:
                neighbours.hear(at_stamp(receipt.said, entry.stamps, stamp), weight)
            else:
                neighbours.hear_objection(receipt.said.holder, weight)
    neighbours.ended = set() if ended_keys_vouch else ended
    if ended and not neighbours.vouched and survey.has_pair(neighbours.vouching):
        cautions.append(f"devices {sorted(ended)} signed receipts with keys that had ended before its date")
    cautions += [f"{roster.describe(witness)} contradicts it, so either it or the issuer was faulty"
                 for witness in sorted(neighbours.contradicting)]
    if (neighbours.most_backdated() or 0) > USUAL_AGE:
        cautions.append("neighbours first saw it long after its stated time")
    return neighbours, cautions


def is_sound(entry: Entry, index: int, roster: Roster) -> bool:
    """Whether the stamp's evidence gives its answer."""
    try:
        check_stamp(entry, entry.stamps[index], roster, [])
    except Refused:
        return False
    return True


def require_unrefuted(neighbours: Neighbours) -> None:
    require(not neighbours.refuted,
            f"its time is contradicted by what devices {sorted(neighbours.contradicting)} signed")


def verify(record: bytes, roster: Roster, event: bytes | None = None, receipts: Sequence[Receipt] = (),
           covered: Container[bytes] = ()) -> Verified:
    """Raises Refused unless the signatures hold, the evidence gives the stated answer and no pair denies it.

    The result may still be `in_doubt`. `covered` has the hashes of entries that are known to be under a cover.
    """
    protected, unprotected, payload, signature = read_envelope(record)
    entry = read_entry(payload)
    require(protected == protected_header(entry.issuer.device), "the protected header is not the issuer's")
    key = check_entry(entry, payload, signature, roster)
    entry = named(entry, history_of(entry, roster))
    name, stamp = choose_stamp(entry, unprotected)
    neighbours, cautions = check_stamp(entry, stamp, roster, receipts)
    require_unrefuted(neighbours)
    stolen = disowned(entry, key, roster, covered)
    require(event is None or sha256(event).digest() == stamp.digest, "the event is not the one that was stamped")
    device = issuer_of(entry, roster)
    caution = "; ".join(filter(None, [stolen, key_caution(entry, key, roster), retry_caution(stamp), *cautions,
                                      device.place_caution(entry.roster_version, stamp.answer)]))
    return Verified(name, entry.issuer, entry.roster_version, stamp, caution or None, neighbours, device,
                    bool(stolen or neighbours.contradicting))
