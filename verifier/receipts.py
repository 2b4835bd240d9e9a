"""Reads receipts, and checks who signed them: "Receipt" in docs/formats-records.md."""

from typing import NamedTuple

from .civil import show_time
from .roster import MAX_DEVICES, Key, Roster
from .wire import SECOND, Bounds, Reader, require, signed_by

MICROSECOND = 1000
MAX_MICROS = 2**52
HELD, MESH, GROUP, TRUTH, AGE, GAIN, ERA = (1 << bit for bit in range(7))
KEY_DATE_SLACK = 600 * SECOND


class Place(NamedTuple):
    device: int
    boot: int
    stream: int
    seq: int


class Testimony(NamedTuple):
    """A holder's word. All but `held` is about the counter reading of the entry's first stamp."""

    holder: int
    held: Bounds | None
    mesh: Bounds | None = None
    group: Bounds | None = None
    truth: Bounds | None = None
    age: int | None = None
    gain: int = 0
    era: int = 0


class Receipt(NamedTuple):
    place: Place
    hash: bytes
    said: Testimony
    message: bytes
    signature: bytes


def _first_testimony(reader: Reader) -> Testimony:
    holder, timed = divmod(reader.v(2 * MAX_DEVICES), 2)
    if not timed:
        return Testimony(holder, None)
    earliest = reader.i64()
    return Testimony(holder, Bounds(earliest, earliest + reader.v(2**63 - 1 - max(earliest, 0))))


def _testimony(reader: Reader) -> Testimony:
    flags, holder = reader.v(127), reader.v(MAX_DEVICES)
    era = reader.v(2**32 - 1) if flags & ERA else 0
    earliest, bounds = 0, {}
    for flag in (HELD, MESH, GROUP, TRUTH):
        if flags & flag:
            earliest += reader.z()
            latest = earliest + reader.v()
            require(-MAX_MICROS <= earliest and latest <= MAX_MICROS, "a receipt's bounds are out of range")
            bounds[flag] = Bounds(earliest * MICROSECOND, latest * MICROSECOND)
    age = reader.z(MAX_MICROS) * MICROSECOND if flags & AGE else None
    gain = reader.z(2000) if flags & GAIN else 0
    require(bool(gain) == bool(flags & GAIN) and bool(era) == bool(flags & ERA), "a receipt writes out a zero")
    return Testimony(holder, bounds.get(HELD), bounds.get(MESH), bounds.get(GROUP), bounds.get(TRUTH), age, gain, era)


def read_receipt(data: bytes) -> Receipt:
    """Checks the form alone."""
    reader = Reader(data)
    version = reader.u(8)
    require(version in (1, 2), "a receipt is of an unknown version")
    place, digest = Place(reader.u(32), reader.u(64), reader.v(1), reader.v(2**40 - 2)), reader.take(32)
    said = _first_testimony(reader) if version == 1 else _testimony(reader)
    receipt = Receipt(place, digest, said, b"meshtime receipt" + reader.since(0), reader.take(64))
    require(not reader.left(), "a receipt has bytes left over")
    return receipt


def read_receipts(data: bytes) -> list[Receipt]:
    """The file that lies beside a record."""
    reader = Reader(data)
    require(reader.take(18) == b"meshtime receipts\n", "this is not a file of receipts")
    receipts = [read_receipt(reader.take(reader.v())) for _ in range(reader.v(64))]
    require(not reader.left(), "the file of receipts has bytes left over")
    return receipts


def too_early(key: Key, device: int, latest: int) -> str:
    if key.began is None or latest + KEY_DATE_SLACK >= key.began:
        return ""
    return (f"it is dated before {show_time(key.began, 'UTC')}, when the key of device {device} that signed it "
            "came in, so one of those dates is false")


def receipt_problem(receipt: Receipt, roster: Roster, anchored: bool) -> str | None:
    """Why the receipt does not count, if so. Its mesh time dates it only if its entry is `anchored`."""
    holder = receipt.said.holder
    known = holder < len(roster.devices) and holder != receipt.place.device
    keys = {key.public: key for key in roster.devices[holder].keys} if known else {}
    signer = signed_by(keys, receipt.message, receipt.signature)
    if signer is None:
        return "its signature is false"
    key, date = keys[signer], receipt.said.truth or (receipt.said.held if anchored or roster.mesh_time_dates else None)
    if date and (problem := too_early(key, holder, date.latest)):
        return problem
    if not date or not key.ended or date.earliest < max(key.ended.effective, key.ended.signed or 0):
        return None
    return (f"it is dated after {show_time(key.ended.effective, 'UTC')}, when the key of device {holder} that "
            f"signed it was {'revoked' if roster.devices[holder].revoked else 'retired'}")
