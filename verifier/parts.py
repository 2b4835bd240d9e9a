"""Opens the parts of evidence: "The parts" in docs/formats-evidence.md."""

from hashlib import sha256
from typing import NamedTuple

from .carry import Sample
from .roster import MAX_DEVICES, Roster
from .wire import MAX_COUNTER, SECOND, Bounds, Reader, Refused, Start, require

GROUP_DATUM, OTHER_DATUM, GROUP_BEARING, OTHER_BEARING, TRUE_BEARING, MARK = range(0x20, 0x26)
SEAM = 0x28
WHOLE_NAMES, LATER = 6, 9
"""What 0.5 adds to the kind of a datum, and what 0.7 adds to that of a datum or a bearing with its fields."""
HAS_PARENT, IS_FORK, HAS_GUARDS = 1, 16, 32
HAS_BACKED, HAS_SHIFT = 1, 2
EXACT, GRANTED, ANCHORED_BEFORE, ANCHORED = 1, 2, 4, 8
ENDS, UNANCHORED, ENDED, AFTER_PARENT = 1, 2, 4, 8
ONE_FAULT_WINDOW = 58 * SECOND
NEARBY = 2**50


class Grant(NamedTuple):
    until: int
    margin: int
    exact_from: int | None
    unanchored: bool
    after_parent: bool


class Line(NamedTuple):
    knee: int
    counter: int
    before: int
    after: int
    slope: int
    slope_before: int
    notice: int
    exact_until: int | None
    grant: Grant | None
    anchored_before: bool
    anchored: bool
    unanchored_until: int


class Datum(NamedTuple):
    group: int
    members: list[Start]
    lines: dict[int, Line]
    parent: int
    born: int
    is_fork: bool
    term: int | None


class Bearing(NamedTuple):
    at: int
    bounds: dict[int, Bounds]
    baselines: dict[int, Sample]
    backed: int
    shift: int | None
    relied_on: set[int]
    """Less those that it left out."""


class Opener(Reader):
    """Reads one part against one version of the roster."""

    def __init__(self, data: bytes, roster: Roster, version: int) -> None:
        super().__init__(data)
        self.roster = roster
        self.version = version

    def open(self) -> tuple[int, Datum | Bearing | Sample | int]:
        kind = self.u(8)
        part: Datum | Bearing | Sample | int
        if kind in (GROUP_DATUM, OTHER_DATUM):
            part = self.datum(whole_names=False)
        elif kind - WHOLE_NAMES in (GROUP_DATUM, OTHER_DATUM):
            kind, part = kind - WHOLE_NAMES, self.datum(whole_names=True)
        elif kind - LATER in (GROUP_DATUM, OTHER_DATUM):
            kind, part = kind - LATER, self.datum(whole_names=True, later=True)
        elif kind in (GROUP_BEARING, OTHER_BEARING, TRUE_BEARING):
            part = self.bearing(0, None)
        elif kind - LATER in (GROUP_BEARING, OTHER_BEARING):
            kind, part = kind - LATER, self.later_bearing()
        elif kind == MARK:
            part = Sample(self.z(MAX_COUNTER), self.bounds())
        elif kind == SEAM:
            part = self.v(2 * (2**61 // SECOND))
            require(part, "a seam is 0")
        else:
            raise Refused("a part of the evidence is of an unknown kind")
        require(not self.left(), "a part of the evidence has bytes left over")
        return kind, part

    def seconds(self) -> int:
        return self.z(NEARBY // SECOND) * SECOND

    def datum(self, whole_names: bool, later: bool = False) -> Datum:
        first = self.place
        head = self.v(63)
        count, has_parent, is_fork = head % IS_FORK // 2, head & HAS_PARENT, bool(head & IS_FORK)
        require(count <= 4 and later == (head >= IS_FORK) and (has_parent or not is_fork), "a datum is malformed")
        members = [Start(self.v(MAX_DEVICES), 0 if is_fork else self.u(64)) for _ in range(count)]
        devices = [member.device for member in members]
        require(count > self.roster.terms.tolerated_faults and self.are_fixed_and_rising(devices),
                "a datum's members are not enough fixed devices, in order")
        require(self.v() == self.roster.era(self.version), "a datum is of another era")
        born = self.v(2**61 // SECOND) * SECOND
        parent = self.u(128 if whole_names else 64) if has_parent else 0
        require(not has_parent or parent, "a datum's parent has no name")
        self.u(32), self.v(2**32 - 1), self.u(8)  # map, generation, reach
        if is_fork:
            self.skip_fork(count)
        term = self.term_after_guards(devices) if head & HAS_GUARDS else None
        if whole_names:
            digest = sha256(b"meshtime group" + self.roster.era_name(self.version) + self.since(first)).digest()
            group = int.from_bytes(digest[:16], "big") | 1 << 64 | 1
        else:
            group = int.from_bytes(sha256(b"meshtime charter" + self.since(first)).digest()[:8], "big") | 1
        return Datum(group, members, {member: self.line(born) for member in self.mask(count)}, parent, born, is_fork,
                     term)

    def are_fixed_and_rising(self, devices: list[int]) -> bool:
        return devices == sorted(set(devices)) and all(self.roster.device(each, self.version).fixed for each in devices)

    def skip_fork(self, members: int) -> None:
        """How its first lines were drawn. The evidence holds the lines themselves."""
        self.v(50), self.v(NEARBY // 1000), self.v(1000), self.v(3)  # ago, error, notice, flags
        for _ in range(members):
            self.z(4000)

    def term_after_guards(self, members: list[int]) -> int:
        guards, term = [self.v(MAX_DEVICES) for _ in range(5)], self.v(62) * SECOND
        require(len(members) == 4 and self.are_fixed_and_rising(guards) and set(guards).isdisjoint(members) and term,
                "a datum's guards are not five more fixed devices, in order, with a term")
        return term

    def grant(self, knee: int) -> Grant:
        flags = self.v(14)
        require(not (flags & ENDS and flags & ENDED), "a grant is malformed")
        until, margin = knee + self.seconds(), self.v(NEARBY // 1000) * 1000
        exact_from = knee + self.z(NEARBY // 10**6) * 10**6 if flags & ENDS else 0 if flags & ENDED else None
        return Grant(until, margin, exact_from, bool(flags & UNANCHORED), bool(flags & AFTER_PARENT))

    def line(self, born: int) -> Line:
        flags, age = self.v(15), self.v(2**57 // SECOND) * SECOND
        knee, counter = born + age, age + self.z(MAX_COUNTER)
        before, after = self.v(20) * SECOND, self.v(20) * SECOND
        slope = self.z()
        slope_before, notice = slope + self.z(), self.v(1000) * 1000
        offset = self.roster.terms.offset_ppb
        require(after and max(abs(slope), abs(slope_before)) <= max(475_000 - offset, 2 * offset + 25_000),
                "a member's line breaks the limits on lines")
        exact_until = knee + self.seconds() if flags & EXACT else None
        grant = self.grant(knee) if flags & GRANTED else None
        self.v(2**32 - 1)  # seating
        unanchored_until = knee + (0 if flags & ANCHORED else self.seconds())
        return Line(knee, counter, before, after, slope, slope_before, notice, exact_until, grant,
                    bool(flags & ANCHORED_BEFORE), bool(flags & ANCHORED), unanchored_until)

    def bounds_after(self, base: int, width: int) -> Bounds:
        """A start that is counted from `base`, and a width that is counted from `width`."""
        earliest = base + self.z()
        bounds = Bounds(earliest, earliest + width + self.z())
        require(bounds.valid(), "a bearing's bounds are out of range")
        return bounds

    def later_bearing(self) -> Bearing:
        flags = self.v(HAS_BACKED | HAS_SHIFT)
        backed = self.v(2**61 // SECOND) * SECOND if flags & HAS_BACKED else 0
        require(flags and (backed or not flags & HAS_BACKED), "a bearing flags nothing")
        return self.bearing(backed, self.z(MAX_COUNTER) if flags & HAS_SHIFT else None)

    def bearing(self, backed: int, shift: int | None) -> Bearing:
        bearing = Bearing(self.z(MAX_COUNTER), {}, {}, backed, shift, set())
        bits = self.mask(8)
        require(all(bit - 4 in bits for bit in bits if bit >= 4), "a bearing has a baseline with no bounds")
        width = age = 0
        for ruler in (bit for bit in bits if bit < 4):
            bounds = bearing.bounds[ruler] = self.bounds_after(bearing.at, width)
            width = bounds.latest - bounds.earliest
            if ruler + 4 in bits:
                age += self.z()
                require(0 < age <= ONE_FAULT_WINDOW, "a bearing's baseline is too old")
                earlier = self.bounds_after(bounds.earliest - age, width)
                require(abs(earlier.earliest - bounds.earliest + age) <= 2 * MAX_COUNTER, "a baseline is out of range")
                bearing.baselines[ruler] = Sample(bearing.at - age, earlier)
        self.read_account(bearing.relied_on)
        return bearing

    def read_account(self, devices: set[int]) -> None:
        """Whom the issuer relied on and left out, from which no bound is derived."""
        widest = MAX_COUNTER // 100 + 1
        relied_on, has_feed = divmod(self.v(129), 2)
        self.v(widest) if has_feed else None
        for _ in range(relied_on):
            devices.add(self.v(MAX_DEVICES))
            self.v(widest), self.v(widest)
        for _ in range(self.v(64)):
            devices.discard(self.v(MAX_DEVICES))
            self.u(8)
