"""Reads receipts, and checks who signed them: "Receipt" in docs/formats-records.md."""

from hashlib import sha256
from typing import NamedTuple

from .roster import MAX_DEVICES, Key, Roster
from .wire import Bounds, Reader, require, signed_by

MICROSECOND = 1000
MAX_MICROS = 2**52
HELD, MESH, GROUP, TRUTH, AGE, GAIN, ERA = (1 << bit for bit in range(7))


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


def _chain_end(reader: Reader) -> bytes:
    """Links what has been read so far to the testimonies before and after it."""
    own = sha256(reader.since(0)).digest()
    later, extends = divmod(reader.v(31), 2)
    end = reader.take(32) if extends else bytes(32)
    require(any(end) == bool(extends), "a receipt writes out a zero")
    for testimony in [own, *(reader.take(32) for _ in range(later))]:
        end = sha256(end + testimony).digest()
    return end


def read_receipt(data: bytes) -> Receipt:
    """Checks the form alone."""
    reader = Reader(data)
    version = reader.u(8)
    require(version in (1, 2, 3), "a receipt is of an unknown version")
    place, digest = Place(reader.u(32), reader.u(64), reader.v(1), reader.v(2**40 - 2)), reader.take(32)
    said = _first_testimony(reader) if version == 1 else _testimony(reader)
    signed = reader.since(0) if version < 3 else bytes([version]) + _chain_end(reader)
    receipt = Receipt(place, digest, said, b"meshtime receipt" + signed, reader.take(64))
    require(not reader.left(), "a receipt has bytes left over")
    return receipt


def read_receipts(data: bytes) -> list[Receipt]:
    """The file that lies beside a record."""
    reader = Reader(data)
    require(reader.take(18) == b"meshtime receipts\n", "this is not a file of receipts")
    receipts = [read_receipt(reader.take(reader.v())) for _ in range(reader.v(64))]
    require(not reader.left(), "the file of receipts has bytes left over")
    return receipts


def signing_key(receipt: Receipt, roster: Roster) -> Key | None:
    """The key of its holder that signed it, if any did. No device holds its own entries."""
    holder = receipt.said.holder
    known = holder < len(roster.devices) and holder != receipt.place.device
    keys = {key.public: key for key in roster.devices[holder].keys} if known else {}
    signer = signed_by(keys, receipt.message, receipt.signature)
    return None if signer is None else keys[signer]
