"""An excerpt's rows follow from what it holds under its root, so that none can be added, moved or dropped."""

from collections.abc import Iterator
from hashlib import sha256

from .covers import proven_by_row
from .entry import read_entry, read_envelope
from .excerpt import Excerpt
from .receipts import Place, read_receipt
from .trails import trails_in
from .wire import require, varint

TAG_BYTES, SIGNATURE_BYTES = 8, 64
Expected = Iterator[tuple[bytes, bytes | None]]
"""Keys, with the value wherever nothing else checks it."""


def _log_key(table: bytes, place: Place) -> bytes:
    return table + place.device.to_bytes(4, "big") + place.boot.to_bytes(8, "big") + bytes([place.stream])


def _place_key(place: Place) -> bytes:
    return _log_key(b"E", place) + place.seq.to_bytes(5, "big")


def _of_logs(excerpt: Excerpt) -> Expected:
    yield from ((key, None) for key in excerpt.store.blobs)
    taken = set()
    for _, record in excerpt.store.records:
        entry = read_entry(read_envelope(record)[2])
        place = Place(*entry.issuer, entry.stream, entry.seq)
        yield _place_key(place) + (b"\1" + entry.hash if place in taken else b"\0"), None
        for trail in trails_in(entry) if place not in taken else ():
            yield _log_key(b"T", place) + (trail.counter + 2**63).to_bytes(8, "big"), varint(entry.seq)
        taken.add(place)
    for _, data in excerpt.store.receipts:
        receipt = read_receipt(data)
        yield (_place_key(receipt.place) + b"\2" + receipt.said.holder.to_bytes(4, "big") + receipt.hash[:4]
               + (data[-SIGNATURE_BYTES:] if data[0] < 3 else sha256(data).digest())[:TAG_BYTES]), None


def _of_the_cut(excerpt: Excerpt) -> Expected:
    manifest = excerpt.manifest
    yield from ((key, None) for key in (b"A", b"S"))
    if b"S\0" in excerpt.store.rows or manifest.version > 1:
        yield b"S\0", None
    for table, devices in ((b"P", manifest.shares), (b"F", manifest.accounts)):
        yield from ((table + device.to_bytes(4, "big"), None) for device in devices)
    for key, value in excerpt.store.rows.items():
        if key[:1] in (b"C", b"N") and int.from_bytes(key[1:5], "big") in manifest.shares:
            yield key if key[:1] == b"C" else key[:5] + sha256(value).digest(), None
        if key[:1] == b"V" and proven_by_row(key, value, excerpt.roster):
            yield key, None


def check_rows(excerpt: Excerpt) -> None:
    rows, expected = excerpt.store.rows, dict((*_of_the_cut(excerpt), *_of_logs(excerpt)))
    for key, value in rows.items():
        require(key in expected and expected[key] in (None, value), f"its row {key.hex()} is no part of an excerpt")
    for key in expected.keys() - rows.keys():
        require(False, f"the excerpt's row {key.hex()} is gone")
    require(excerpt.store.is_sound, "the excerpt's file is damaged")
