"""Reads the answers in a journal's trails: "Trails" in docs/formats-records.md."""

from collections.abc import Iterator
from typing import NamedTuple

from .answer import Scales
from .entry import Entry
from .wire import SECOND, Bounds, Reader

TRAIL = 0
ROUND = 20 * SECOND


class Moment(NamedTuple):
    """What a device's time was at one reading of its counter."""

    counter: int
    era: tuple[int, bytes]
    """Its number and its name."""
    group: int
    scales: Scales


class _Series:
    def __init__(self, reader: Reader, steady: bool = False) -> None:
        self._reader, self._steady = reader, steady
        self._values: list[int] = []

    def next(self) -> int:
        step = self._values[-1] - self._values[-2] if self._steady and len(self._values) > 1 else 0
        self._values.append(sum(self._values[-1:]) + step + self._reader.z())
        return self._values[-1]


def _read_trails(reader: Reader, name_bits: int, entry: Entry) -> Iterator[Moment]:
    era, group, neighbours = reader.v(), 0, 0
    rounds, counters = _Series(reader, True), _Series(reader, True)
    series = [(_Series(reader), _Series(reader)) for _ in range(3)]

    def bounds(scale: int, near: int) -> Bounds:
        earliest = near + 1000 * series[scale][0].next()
        return Bounds(earliest, earliest + 1000 * series[scale][1].next())

    for _ in range(reader.v(64)):
        flags = reader.v(255)
        group = reader.u(name_bits) if flags & 64 else group
        near, counter = rounds.next() * ROUND, counters.next()
        mesh = bounds(0, near) if flags & 8 else None
        if mesh:
            reader.v()
        yield Moment(counter, (era, entry.era_names.get(era, b"")), group if flags & 16 else 0,
                     (mesh, bounds(1, near) if flags & 16 else None, bounds(2, near) if flags & 32 else None))
        for _ in range(3 if flags & 128 else 0):
            reader.z()
        for _ in range(reader.v(64)):
            if reader.v(neighbours) == neighbours:
                neighbours += 1
                reader.v(), reader.u(64)
            reader.z(), reader.z(), reader.z()


def _read_first_trail(reader: Reader, entry: Entry) -> Iterator[Moment]:
    _, flags, its_boot, counter, group = reader.v(2), reader.v(31), reader.u(64), reader.z(), reader.u(64)
    near = reader.v() * ROUND
    mesh = reader.bounds(near) if flags & 2 else None
    if mesh:
        reader.v()
    if its_boot == entry.issuer.boot:
        yield Moment(counter, (0, entry.era_names.get(0, b"")), group if flags & 4 else 0,
                     (mesh, reader.bounds(near) if flags & 4 else None, reader.bounds(near) if flags & 8 else None))


def trails_in(entry: Entry) -> list[Moment]:
    trails: list[Moment] = []
    for reader in (Reader(body) for kind, body in entry.notes if kind == TRAIL):
        if (version := reader.u(8)) == 1:
            trails += _read_first_trail(reader, entry)
        elif reader.u(64) == entry.issuer.boot:
            trails += _read_trails(reader, 64 if version == 2 else 128, entry)
    return trails
