"""Reads a journal's trails: "Trails" in docs/formats-records.md."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple, TypeVar

from .answer import SYNCHRONIZED, Scales
from .carry import stretched
from .entry import Entry
from .first_parts import MAX_DEVICE
from .wire import MAX_COUNTER, SECOND, Bounds, Reader, Refused, Start, require

TRAIL, DENSE = 0, 4
ROUND, DENSE_ROUND = 20 * SECOND, 2 * SECOND
NAME_BITS = {2: 64, 3: 128}
MAX_TIME, LINK_UNIT = 2**62, 250
T = TypeVar("T")
Tag = tuple[int, int]
"""A device, and the low bits of its boot."""


class Moment(NamedTuple):
    """What a device's time was at one reading of its counter."""

    counter: int
    era: tuple[int, bytes]
    """Its number and its name."""
    group: int
    scales: Scales


def tag_of(start: Start) -> Tag:
    return start.device, start.boot % 2**16


class Logged(NamedTuple):
    """One device's links at an instant that those around it logged too."""

    start: Start
    time: int
    """Its group's."""
    counter: int
    links: dict[Tag, Bounds]
    """Each neighbour's counter at that reading."""
    moment: Moment | None
    """A dense trail has none."""

    @property
    def tag(self) -> Tag:
        return tag_of(self.start)


class Sighting(NamedTuple):
    """What a trail shows of its device's counter."""

    moment: Moment
    synchronized: bool
    links: list[Tag]


class _Trail(NamedTuple):
    moment: Moment
    synchronized: bool
    time: int | None
    links: list[tuple[Tag, int, Bounds]]
    """When a neighbour's counter was exactly that, the device's was within the bounds."""


class _Series:
    def __init__(self, reader: Reader, most: int, steady: bool = False) -> None:
        self._reader, self._most, self._steady = reader, most, steady
        self._values: list[int] = []

    def next(self) -> int:
        step = self._values[-1] - self._values[-2] if self._steady and len(self._values) > 1 else 0
        self._values.append(sum(self._values[-1:]) + step + self._reader.z())
        require(abs(self._values[-1]) <= self._most, "a number in a trail is out of range")
        return self._values[-1]


class _BoundsSeries:
    def __init__(self, reader: Reader, unit: int) -> None:
        self._unit = unit
        self._starts, self._widths = _Series(reader, MAX_TIME // unit), _Series(reader, MAX_COUNTER // unit)

    def next(self, near: int) -> Bounds:
        earliest, width = near + self._unit * self._starts.next(), self._unit * self._widths.next()
        require(width >= 0 and -MAX_COUNTER <= earliest <= MAX_TIME, "bounds in a trail are out of range")
        return Bounds(earliest, earliest + width)


def _read_trails(reader: Reader, name_bits: int, entry: Entry) -> Iterator[_Trail]:
    era, group = reader.v(2**32 - 1), 0
    rounds, counters = _Series(reader, MAX_TIME // ROUND, True), _Series(reader, MAX_COUNTER, True)
    meshes, groups, truths, pulses = (_BoundsSeries(reader, unit) for unit in (1000, 1000, 1000, LINK_UNIT))
    named: list[tuple[Tag, _Series, _BoundsSeries]] = []
    for _ in range(reader.v(64)):
        flags = reader.v(255)
        group = reader.u(name_bits) if flags & 64 else group
        near, counter = rounds.next() * ROUND, counters.next()
        require(flags & 3 != 3 and near >= 0, "a trail has an unknown status or round")
        mesh = meshes.next(near) if flags & 8 else None
        if mesh:
            reader.v((mesh.latest - mesh.earliest) // 1000)
        scales = mesh, groups.next(near) if flags & 16 else None, truths.next(near) if flags & 32 else None
        if flags & 128:
            reader.z(MAX_COUNTER), pulses.next(near)
        links = []
        for _ in range(reader.v(64)):
            if (index := reader.v(len(named))) == len(named):
                named.append((tag_of(Start(reader.v(MAX_DEVICE), reader.u(64))),
                              _Series(reader, 2 * MAX_COUNTER // 1000, True), _BoundsSeries(reader, LINK_UNIT)))
            tag, leads, whens = named[index]
            links.append((tag, counter + 1000 * leads.next(), whens.next(counter)))
        yield _Trail(Moment(counter, (era, entry.era_names.get(era, b"")), group if flags & 16 else 0, scales),
                     flags & 3 == SYNCHRONIZED, near if group else None, links)
    require(not reader.left(), "bytes follow the last trail")


def _read_dense(reader: Reader, start: Start) -> Iterator[Logged]:
    rounds, counters = _Series(reader, MAX_TIME // DENSE_ROUND, True), _Series(reader, MAX_TIME // 2000, True)
    named: list[tuple[Tag, _Series]] = []
    times: list[int] = []
    for _ in range(reader.v(64)):
        times.append(rounds.next() * DENSE_ROUND)
        counter = 1000 * counters.next() + times[-1] - times[0]
        require(times[-1] >= 0 and abs(counter) <= MAX_COUNTER, "a dense trail's instant is out of range")
        named += [((reader.v(MAX_DEVICE), reader.u(16)), _Series(reader, 2 * MAX_COUNTER // LINK_UNIT, True))
                  for _ in range(reader.v(128 - len(named)))]
        links = []
        for tag, leads in named:
            if size := reader.v(MAX_COUNTER // LINK_UNIT):
                earliest = counter + LINK_UNIT * leads.next()
                links.append((tag, Bounds(earliest, earliest + LINK_UNIT * (size - 1))))
        yield Logged(start, times[-1], counter, _usable(start, links), None)
    require(not reader.left(), "bytes follow the last trail")


def _usable(start: Start, links: Iterable[tuple[Tag, Bounds]]) -> dict[Tag, Bounds]:
    """The first that makes sense to each other device."""
    first: dict[int, tuple[Tag, Bounds]] = {}
    for tag, link in links:
        if tag[0] != start.device and link.latest - link.earliest <= SECOND and abs(link.earliest) <= MAX_COUNTER:
            first.setdefault(tag[0], (tag, link))
    return dict(first.values())


def _read_first_trail(reader: Reader, entry: Entry, boot: int) -> Iterator[Sighting]:
    status, flags, its_boot, counter, group = reader.v(2), reader.v(31), reader.u(64), reader.z(), reader.u(64)
    near = reader.v() * ROUND
    mesh = reader.bounds(near) if flags & 2 else None
    if mesh:
        reader.v()
    scales = mesh, reader.bounds(near) if flags & 4 else None, reader.bounds(near) if flags & 8 else None
    if flags & 16:
        reader.z(), reader.bounds()
    links = []
    for _ in range(reader.v(64)):
        links.append(tag_of(Start(reader.v(MAX_DEVICE), reader.u(64))))
        reader.z()
        for _ in range(2 + len(reader.mask(2))):  # The points of a crossing.
            reader.z(), reader.z()
    if its_boot == boot == entry.issuer.boot:
        yield Sighting(Moment(counter, (0, entry.era_names.get(0, b"")), group if flags & 4 else 0, scales),
                       status == SYNCHRONIZED, links)


def _well_formed(read: Iterator[T]) -> list[T]:
    """A malformed note holds no trail."""
    try:
        return list(read)
    except Refused:
        return []


def _sightings(reader: Reader, entry: Entry, boot: int) -> Iterator[Sighting]:
    if (version := reader.u(8)) == 1:
        yield from _read_first_trail(reader, entry, boot)
    elif version in NAME_BITS and reader.u(64) == boot:
        for moment, synchronized, _, links in _read_trails(reader, NAME_BITS[version], entry):
            yield Sighting(moment, synchronized, [tag for tag, _, _ in links])


def sightings_in(entry: Entry, boot: int | None = None) -> list[Sighting]:
    """Of its own start, or of an earlier one that lost power before it signed them."""
    return [each for kind, body in entry.notes if kind == TRAIL
            for each in _well_formed(_sightings(Reader(body), entry, entry.issuer.boot if boot is None else boot))]


def trails_in(entry: Entry) -> list[Moment]:
    """The answers in the trails of the entry's own start."""
    return [each.moment for each in sightings_in(entry)]


def _logged(kind: int, reader: Reader, entry: Entry, slope: int) -> Iterator[Logged]:
    version, start = reader.u(8), Start(entry.issuer.device, reader.u(64))
    if (kind, version) == (DENSE, 1):
        yield from _read_dense(reader, start)
    for moment, _, time, links in (_read_trails(reader, NAME_BITS[version], entry)
                                   if kind == TRAIL and version in NAME_BITS else ()):
        at = moment.counter
        restated = ((tag, Bounds(*(theirs + edge for edge in stretched(at - last, at - first, slope))))
                    for tag, theirs, (first, last) in links if first - SECOND <= at <= last + SECOND)
        if time is not None:
            yield Logged(start, time, at, _usable(start, restated), moment)


def logged_in(entry: Entry, slope: int) -> list[Logged]:
    """The links in its trails and dense trails, of any start."""
    return [each for kind, body in entry.notes for each in _well_formed(_logged(kind, Reader(body), entry, slope))]
