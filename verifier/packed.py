"""Turns a packed entry back into a record: "Packed entries" in docs/formats-records.md."""

from collections.abc import Callable
from hashlib import sha256
from typing import Any

from .entry import ENTRY_KEYS, encode, write_record
from .wire import Reader, require

TIME, INTERVAL, GROUP_INTERVAL, TRUE_INTERVAL, ANCHORED, STATE, GROUP, PARTS, ERA, LABEL = (1 << n for n in range(10))
DATA, URGENT = 1024, 2048


def _wrapped(value: int) -> int:
    return (value + 2**63) % 2**64 - 2**63


def _terms(blob: bytes) -> list[Any]:
    reader = Reader(blob)
    terms: list[Any] = [reader.take(32), *(reader.v() for _ in range(10))]
    return terms + ([reader.take(32), reader.u(8), reader.v()] if reader.left() else [])


def _stamps(reader: Reader, version: int) -> list[list[Any]]:
    stamps = []
    state, group, era, label, before = 4, 0, 0, "", 0
    parts: list[int] = []
    steps = [0] * 8

    def time(slot: int) -> int:
        nonlocal before
        steps[slot] += reader.z()
        before = _wrapped(steps[slot] + (before if slot else 0))
        return before

    def edges(slot: int, present: int) -> list[int] | None:
        return [time(slot), time(slot + 1)] if present else None

    for _ in range(reader.v(64)):
        flags = reader.u(8) if version == 1 else reader.v(2 * (LABEL if version == 2 else URGENT) - 1)
        data = reader.take(reader.v(256)) if flags & DATA else None
        digest = reader.take(32) if data is None else sha256(data).digest()
        state = reader.v() if flags & STATE else state
        group = reader.u(64) if flags & GROUP else group
        parts = list(reader.take(reader.v())) if flags & PARTS else parts
        era = reader.v() if flags & ERA else era
        label = reader.take(reader.v()).decode(errors="replace") if flags & LABEL else label
        stamp = [digest, time(0), parts, state % 4, state // 4, time(1) if flags & TIME else None,
                 edges(2, flags & INTERVAL), bool(flags & ANCHORED), group, edges(4, flags & GROUP_INTERVAL),
                 edges(6, flags & TRUE_INTERVAL), era, label, data, bool(flags & URGENT)]
        stamps.append(stamp[:9 + 2 * version])
    return stamps


def unpack(packed: bytes, blob: Callable[[bytes], bytes]) -> bytes:
    """The record of the entry's first stamp. `blob` finds a blob by its tag."""
    reader = Reader(packed)
    version = reader.u(8)
    log, seq = [reader.u(32), reader.u(64), reader.u(8)], reader.v()
    terms, *parts = [blob(reader.take(8)) for _ in range(reader.v(15) + 1)]
    prev, signature = reader.take(32), reader.take(64)
    follows = [[reader.u(64), reader.v(), reader.take(32)] for _ in range(reader.v(16))]
    notes = [[reader.u(8), reader.take(reader.v())] for _ in range(reader.v(16))]
    stamps = _stamps(reader, version)
    require(not reader.left(), "a packed entry has bytes left over")
    payload = encode(dict(zip(ENTRY_KEYS, [version, log, seq, prev, notes, parts, _terms(terms), stamps, follows])))
    return write_record(payload, signature, 0)
