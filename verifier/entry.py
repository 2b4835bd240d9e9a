"""Decodes an entry: "A record" in docs/formats-records.md."""

from hashlib import sha256
from typing import Any, NamedTuple

import cbor2  # type: ignore[import]

from .answer import Answer
from .roster import MAX_DEVICES
from .wire import Bounds, Refused, Start, require

MAX_RECORD = 512 * 1024
SIGN1_TAG = b"\xd2"
CHOICE = -65537
OWN_CLOCK_FAULT = 7
BEFORE_HISTORY = 9
EARLIER_CAPTURE = 19
MAY_BE_RETRIES = 5
ENTRY_KEYS = ["v", "log", "seq", "prev", "notes", "parts", "terms", "stamps", "follows"]
NOT_IN_LABELS = {*range(0x20), *range(0x7F, 0xA0), *range(0x2028, 0x202F), *range(0x2066, 0x206A)}


class Stamp(NamedTuple):
    digest: bytes
    counter: int
    parts: list[bytes]
    answer: Answer
    era: int
    label: str
    own_clock_fault: bool
    earlier_capture: bool
    """Its event came in an earlier start, so its counter says nothing of when."""
    data: bytes | None = None
    urgent: bool = False
    era_name: bytes = b""
    may_be_a_retry: bool = False
    """So its event came no later than its time, and perhaps long before."""
    before_history: bool = False
    """Its device had forgotten that reading by the time that it was asked."""


class Binding(NamedTuple):
    """The terms that version 1 lacks."""

    roster_digest: bytes
    calendar: int
    calendar_tick: int


class Entry(NamedTuple):
    issuer: Start
    stream: int
    seq: int
    prev: bytes
    hash: bytes
    authority: bytes
    roster_version: int
    terms: tuple[int, ...]
    binding: Binding | None
    stamps: list[Stamp]
    notes: list[tuple[int, bytes]]
    follows: list[tuple[int, int, bytes]]
    """The boot, length and last hash of earlier logs of stamps."""
    era_names: dict[int, bytes] = {}
    """That of its own era, by number, once it is `named`."""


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


def _label(value: Any) -> str:
    require(type(value) is str and len(value.encode()) <= 64 and NOT_IN_LABELS.isdisjoint(map(ord, value)),
            "a label is not one short line of text")
    return str(value)


def _stamp(value: Any, parts: list[bytes], version: int) -> Stamp:
    *fields, data, urgent = _list(value, 9 + 2 * version) + [0, "", None, False][2 * version - 2:]
    digest, reading, uses, status, reason, time, interval, anchored, group, group_interval, truth, era, label = fields
    _uint(reason, 255)
    require(type(anchored) is bool and type(urgent) is bool, "`anchored` or `urgent` is not a boolean")
    require(data is None or sha256(_bytes(data, 0, 256)).digest() == digest,
            "a stamp's digest is not that of the data that it carries")
    answer = Answer(_uint(status, 2), None if time is None else _int(time), _edges(interval), anchored, _uint(group),
                    _edges(group_interval), _edges(truth))
    used = [parts[_uint(index, len(parts) - 1)] for index in _list(uses, 0, len(parts))]
    return Stamp(_bytes(digest, 32), _int(reading), used, answer, _uint(era, 2**32 - 1), _label(label),
                 reason == OWN_CLOCK_FAULT, reason == EARLIER_CAPTURE, data, urgent,
                 before_history=reason == BEFORE_HISTORY)


def read_entry(payload: bytes) -> Entry:
    """Checks the form alone."""
    fields = decode(payload)
    require(type(fields) is dict and list(fields) == ENTRY_KEYS, "the entry's fields are not those of a record")
    version = _int(fields["v"], 1, 3)
    device, boot, stream = _list(fields["log"], 3)
    seq, prev = _uint(fields["seq"], 2**40 - 2), _bytes(fields["prev"], 32)
    require(seq or not any(prev), "the first entry of a log names one before it")
    notes = [(_uint(kind, 255), _bytes(body, 0, 8192))
             for kind, body in (_list(note, 2) for note in _list(fields["notes"], 0, 16))]
    follows = [(_uint(earlier), _uint(size, 2**40 - 1), _bytes(head, 32))
               for earlier, size, head in (_list(item, 3) for item in _list(fields["follows"], 0, 16))]
    parts = [_bytes(part, 0, 16384) for part in _list(fields["parts"], 0, 15)]
    terms = _list(fields["terms"], 11 if version == 1 else 14)
    binding = None if version == 1 else Binding(_bytes(terms[11], 32), _uint(terms[12], 255), _int(terms[13]))
    stamps = [_stamp(stamp, parts, version) for stamp in _list(fields["stamps"], 0, 64)]
    marks = [int.from_bytes(body, "little") for kind, body in notes if kind == MAY_BE_RETRIES]
    stamps = [stamp._replace(may_be_a_retry=any(each >> index & 1 for each in marks))
              for index, stamp in enumerate(stamps)]
    require(_uint(stream, 1) == 0 or not stamps, "a journal holds no stamps")
    return Entry(Start(_uint(device, MAX_DEVICES), _uint(boot)), stream, seq, prev, sha256(b"\0" + payload).digest(),
                 _bytes(terms[0], 32), _uint(terms[1]), tuple(map(_int, terms[2:11])), binding, stamps, notes,
                 follows)


def read_envelope(record: bytes) -> tuple[Any, Any, bytes, bytes]:
    """The protected and unprotected headers, the payload and the signature."""
    require(len(record) <= MAX_RECORD, "the record is larger than 512 KiB")
    require(record[:1] == SIGN1_TAG, "the record is not a COSE_Sign1 message")
    protected, unprotected, payload, signature = _list(decode(record[1:]), 4)
    return protected, unprotected, _bytes(payload, 0, MAX_RECORD), _bytes(signature, 64)


def protected_header(device: int) -> bytes:
    return encode({1: -8, 3: "application/vnd.meshtime.record+cbor", 4: device.to_bytes(4, "big")})


def to_be_signed(protected: bytes, payload: bytes) -> bytes:
    return encode(["Signature1", protected, b"", payload])


def write_record(payload: bytes, signature: bytes, index: int) -> bytes:
    """The record of one of an entry's stamps."""
    fields = decode(payload)
    device, boot, _ = fields["log"]
    choice = {CHOICE: [index, f"{device}-{boot:016x}-{fields['seq']}-{index}"]} if len(fields["stamps"]) > 1 else {}
    return SIGN1_TAG + encode([protected_header(device), choice, payload, signature])


def choose_stamp(entry: Entry, unprotected: Any) -> tuple[str, Stamp]:
    require(type(unprotected) is dict, "the unprotected header is not a map")
    several = len(entry.stamps) > 1
    index = _uint(_list(unprotected.get(CHOICE), 2)[0]) if several else 0
    require(index < len(entry.stamps), "the entry has no such stamp")
    name = f"{entry.issuer.device}-{entry.issuer.boot:016x}-{entry.seq}-{index}"
    require(encode(unprotected) == encode({CHOICE: [index, name]} if several else {}), "the header names another stamp")
    return name, entry.stamps[index]
