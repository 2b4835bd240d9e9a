"""Decodes a record and takes it through the steps of "Verifying a record" in docs/formats-records.md."""

from hashlib import sha256
from typing import Any, NamedTuple

import cbor2  # type: ignore[import]

from .answer import Answer, Evidence
from .parts import MAX_DEVICE, Start
from .roster import Roster
from .wire import Bounds, Refused, counter, require, signed_by

MAX_RECORD = 512 * 1024
SIGN1_TAG = b"\xd2"
CHOICE = -65537
ENTRY_KEYS = ["v", "log", "seq", "prev", "notes", "parts", "terms", "stamps", "follows"]


class Stamp(NamedTuple):
    digest: bytes
    counter: int
    parts: list[bytes]
    answer: Answer


class Entry(NamedTuple):
    issuer: Start
    seq: int
    authority: bytes
    roster_version: int
    terms: tuple[int, ...]
    stamps: list[Stamp]


class Verified(NamedTuple):
    id: str
    issuer: Start
    roster_version: int
    stamp: Stamp
    caution: str | None


def encode(value: object) -> bytes:
    """Shortest heads and definite lengths. Maps keep their order."""
    return bytes(cbor2.dumps(value))


def decode(data: bytes) -> Any:
    try:
        value = cbor2.loads(data)
        again = encode(value)
    except Exception as error:  # The library's decoders of tags fail in many ways.
        raise Refused("the record is not CBOR") from error
    require(again == data, "the record is not deterministic CBOR")
    return value


def _int(value: Any, least: int = -2**63, most: int = 2**63 - 1) -> int:
    require(type(value) is int and least <= value <= most, "a number in the record is malformed")
    return int(value)


def _uint(value: Any, most: int = 2**64 - 1) -> int:
    return _int(value, 0, most)


def _bytes(value: Any, least: int, most: int = 0) -> bytes:
    require(type(value) is bytes and least <= len(value) <= (most or least), "a string in the record is malformed")
    return bytes(value)


def _list(value: Any, least: int, most: int = 0) -> list[Any]:
    require(type(value) is list and least <= len(value) <= (most or least), "a list in the record is malformed")
    return list(value)


def _edges(value: Any) -> Bounds | None:
    return None if value is None else Bounds(*map(_int, _list(value, 2)))


def _stamp(value: Any, parts: list[bytes]) -> Stamp:
    digest, reading, uses, status, reason, time, interval, anchored, group, group_interval, truth = _list(value, 11)
    _uint(reason, 255)
    require(type(anchored) is bool, "`anchored` is not a boolean")
    answer = Answer(_uint(status, 2), None if time is None else _int(time), _edges(interval), anchored, _uint(group),
                    _edges(group_interval), _edges(truth))
    used = [parts[_uint(index, len(parts) - 1)] for index in _list(uses, 0, len(parts))]
    return Stamp(_bytes(digest, 32), _int(reading), used, answer)


def _entry(payload: bytes) -> Entry:
    fields = decode(payload)
    require(type(fields) is dict and list(fields) == ENTRY_KEYS, "the entry's fields are not those of version 1")
    _int(fields["v"], 1, 1)
    device, boot, stream = _list(fields["log"], 3)
    require(_uint(stream, 1) == 0, "a journal holds no stamps")
    seq, prev = _uint(fields["seq"], 2**40 - 2), _bytes(fields["prev"], 32)
    require(seq or not any(prev), "the first entry of a log names one before it")
    for kind, body in (_list(note, 2) for note in _list(fields["notes"], 0, 16)):
        _uint(kind, 255), _bytes(body, 0, 8192)
    for earlier, size, head in (_list(item, 3) for item in _list(fields["follows"], 0, 16)):
        _uint(earlier), _uint(size, 2**40 - 1), _bytes(head, 32)
    parts = [_bytes(part, 0, 16384) for part in _list(fields["parts"], 0, 15)]
    authority, version, *terms = _list(fields["terms"], 11)
    return Entry(Start(_uint(device, MAX_DEVICE), _uint(boot)), seq, _bytes(authority, 32), _uint(version),
                 tuple(map(_int, terms)), [_stamp(stamp, parts) for stamp in _list(fields["stamps"], 0, 64)])


def protected_header(device: int) -> bytes:
    return encode({1: -8, 3: "application/vnd.meshtime.record+cbor", 4: device.to_bytes(4, "big")})


def to_be_signed(protected: bytes, payload: bytes) -> bytes:
    return encode(["Signature1", protected, b"", payload])


def _choose(entry: Entry, unprotected: Any) -> tuple[str, Stamp]:
    require(type(unprotected) is dict, "the unprotected header is not a map")
    several = len(entry.stamps) > 1
    index = _uint(_list(unprotected.get(CHOICE), 2)[0]) if several else 0
    require(index < len(entry.stamps), "the entry has no such stamp")
    name = f"{entry.issuer.device}-{entry.issuer.boot:016x}-{entry.seq}-{index}"
    require(encode(unprotected) == encode({CHOICE: [index, name]} if several else {}), "the header names another stamp")
    return name, entry.stamps[index]


def _check_signer(entry: Entry, roster: Roster, message: bytes, signature: bytes) -> str | None:
    """Returns a caution, if the key has ended since."""
    device = roster.device(entry.issuer.device, entry.roster_version)
    live = {key.public: key for key in device.keys if key.live_in(entry.roster_version)}
    signer = signed_by(live, message, signature)
    if signer is None:
        raise Refused("the signature is not by a live key of the issuer")
    dates = [edges.earliest for stamp in entry.stamps if (edges := stamp.answer.true_interval or stamp.answer.interval)]
    if device.revoked:
        require(all(date < device.revoked.effective for date in dates), "the issuer had been revoked by then")
        return "the issuer was later revoked"
    ended = live[signer].ended
    return "the key had been retired by then" if ended and any(date >= ended.effective for date in dates) else None


def verify(record: bytes, roster: Roster, event: bytes | None = None) -> Verified:
    """Raises Refused unless the signatures hold and the evidence gives exactly the answer that is stated."""
    require(len(record) <= MAX_RECORD, "the record is larger than 512 KiB")
    require(record[:1] == SIGN1_TAG, "the record is not a COSE_Sign1 message")
    protected, unprotected, payload, signature = _list(decode(record[1:]), 4)
    entry = _entry(_bytes(payload, 0, MAX_RECORD))
    require(protected == protected_header(entry.issuer.device), "the protected header is not the issuer's")
    name, stamp = _choose(entry, unprotected)
    require(entry.authority == roster.authority, "the record is from another mine")
    require(1 <= entry.roster_version <= roster.version, "the roster does not have the record's version")
    require(entry.terms == roster.terms, "the record's terms are not the roster's")
    caution = _check_signer(entry, roster, to_be_signed(protected, payload), _bytes(signature, 64))
    evidence = Evidence(stamp.parts, entry.issuer, roster, entry.roster_version)
    derived = evidence.answer(counter(stamp.counter), stamp.answer.time)
    for field, stated, proven in zip(Answer._fields, stamp.answer, derived):
        require(stated == proven, f"the record's {field} is {stated}, but its evidence gives {proven}")
    require(event is None or sha256(event).digest() == stamp.digest, "the event is not the one that was stamped")
    return Verified(name, entry.issuer, entry.roster_version, stamp, caution)
