"""The roster file and its history: docs/formats-roster.md."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from hashlib import sha256
from typing import NamedTuple

from .answer import Answer
from .wire import Reader, require, signed_by

VEHICLE, ANCHOR, COLLECTOR, GATEWAY = 1, 2, 4, 8
ENROL, ROTATE, RETIRE, REVOKE, RESEAT, NEW_ERA, CALENDAR, PLACE, SET_GATEWAY, SPARE, SUCCESSOR = range(1, 12)
WITHDRAW, SITE, SURVEY, COVER, RENAME, ROLE, CARRY, MERGE, GUARDED_SPARE = range(12, 21)
FIRST_OPTIONAL = 128
MAX_DEVICES = 1_000_000
NEVER = 2**63 - 1


class Terms(NamedTuple):
    """In the order that a record gives them."""

    tolerated_faults: int
    offset_ppb: int
    shock_ppb: int
    wander_ppb_s: int
    vehicle_wander_ppb_s: int
    tick_ns: int
    fixed_delay_ns: int
    bit_rate: int
    max_frame_bytes: int


class OtherDates(NamedTuple):
    """By the signer's own clock, and by the mine's in one era. `NEVER` is a mesh time that was not known."""

    by_signer: int = 0
    era: int = 0
    effective: int = NEVER
    signed: int = NEVER


class Change(NamedTuple):
    version: int
    effective: int
    signed: int | None = None
    other: OtherDates = OtherDates()


@dataclass
class Key:
    public: bytes
    since: int
    ended: Change | None = None
    began: int | None = None
    """The date of the update that brought the key in. None for a founding key."""
    heir: int | None = None
    """If the key had this number only on a merged branch, its device's number now. It is then live in no version."""

    def live_in(self, version: int) -> bool:
        return self.since <= version and (self.ended is None or version < self.ended.version)


class Cover(NamedTuple):
    """Entries `first` to `end - 1` of a log, which the authority trusts even if their device is revoked."""

    boot: int
    stream: int
    first: int
    end: int
    root: bytes
    last: bytes


class Site(NamedTuple):
    zones: tuple[str, ...] = ()
    position: tuple[int, ...] = ()
    """Empty, or x, y and z in millimetres."""


def _marked(text: str, bound: str) -> str:
    return bound if text == bound else f"{text} (entered later{bound and ', in place of ' + bound})"


@dataclass
class Device:
    flags: int
    keys: list[Key]
    revoked: Change | None = None
    name: str = ""
    names: dict[int, str] = field(default_factory=lambda: {0: ""})
    places: dict[int, str] = field(default_factory=lambda: {0: ""})
    """Both by the version that set each."""
    moves: list[tuple[Change, str]] = field(default_factory=list)
    """Each update that gave it a place."""
    withdrawn: Change | None = None
    covers: list[Cover] = field(default_factory=list)
    sites: dict[int, Site] = field(default_factory=lambda: {0: Site()})
    listed: dict[int, list[int]] = field(default_factory=lambda: {0: []})
    """Its own side of its links. Both are by the version that set each."""
    roles: dict[int, int] = field(default_factory=dict)
    """Later flags, by version."""
    was_gateway: bool = False

    def is_anchor(self, version: int) -> bool:
        return bool([self.flags, *(flags for since, flags in self.roles.items() if since <= version)][-1] & ANCHOR)

    def name_since(self, version: int) -> str:
        """Marked if it is not the one that it had by that version."""
        bound = self.names[max(since for since in self.names if since <= version)]
        return _marked(self.name, bound) if bound else self.name

    def place(self, version: int, made: int | None, bundle: int = 5) -> str:
        """Where it was by that version, or by a later one that was in effect at that time.

        Version 1 of a `bundle` filled in only a missing place, and with the newest. Those before 5 filled one in even
        from a move to another site.
        """
        old = bundle == 1
        place = bound = self.places[max(since for since in self.places if since <= version)]
        later = [(change, moved) for change, moved in self.moves if change.version > version]
        for change, moved in later[-1:] if old else later[:1]:
            if (not bound and (change.signed is None or change.signed <= change.effective)
                    and (bundle < 5 or change.version - 1 not in self.sites.keys() - {1})):
                place = moved
        for change, moved in later:
            if not old and made is not None and change.effective <= made:
                place = moved
        return _marked(place, bound)

    def place_caution(self, version: int, answer: Answer, bundle: int = 5) -> str:
        """Not empty if the place turns on the date of a move, and there is no true time to hold against that."""
        moved = any(change.version > version and change.signed is not None and change.effective < change.signed
                    for change, _ in self.moves)
        by_mesh = any(self.place(version, edge, bundle) != self.place(version, None, bundle)
                      for edge in answer.interval or [2**62])
        unsure = not answer.true_interval and (moved or by_mesh)
        return "its device was moved, and with no true time it may have been at either place" * unsure

    @property
    def fixed(self) -> bool:
        return not self.flags & (VEHICLE | COLLECTOR)


class Seating(NamedTuple):
    voters: list[int]
    since: int
    faulty: int
    quorum: int
    era: int


@dataclass
class Roster:
    """Every version at once: each key and seating knows the version that brought it."""

    authority: bytes
    terms: Terms
    frames_per_ks: int
    signer: bytes
    spare: bytes = b""
    guarded_spares: tuple[bytes, ...] = ()
    """Empty unless only the spare can replace itself. Then each of these named the next, and it is the last."""
    successions: tuple[tuple[int, tuple[bytes, ...]], ...] = ()
    """Each version that named a signer, with the spare key that signed it and those that this had replaced."""
    version: int = 1
    eras: list[Change] = field(default_factory=list)
    """The version and the date at which each era began. Era 0 began when the roster was sealed."""
    heads: list[bytes] = field(default_factory=list)
    """The head of each version, from version 1 on."""
    calendars: dict[int, tuple[int, int]] = field(default_factory=lambda: {1: (0, 10**9)})
    """The calendar's kind and tick, by the version that set them."""
    devices: list[Device] = field(default_factory=list)
    seatings: list[Seating] = field(default_factory=list)
    mesh_time_dates: bool = False
    names_show_marks: bool = False  # Up to 0.5, only the control characters of ASCII were hidden.
    """A bundle of version 2 or less held any mesh time against the authority's dates, as if it were true time."""
    branches: list["Roster"] = field(default_factory=list)
    """Those that it has merged, and those that they had."""
    merged: dict[int, "Roster"] = field(default_factory=dict)
    """The former, by the version of the merge."""
    sections: list[bytes] = field(default_factory=list)
    carried: list[bytes] = field(default_factory=list)
    """The updates of another branch that the last versions carry, for a merge."""

    def owner(self, number: int, key: Key) -> Device:
        """The device whose fate a key of that number shares."""
        return self.devices[number if key.heir is None else key.heir]

    def find(self, version: int, head: bytes) -> "Roster | None":
        """This history or a merged branch, whichever has that head at that version."""
        return next((each for each in (self, *self.branches) if each.heads[version - 1:version] == [head]), None)

    def links(self, number: int, version: int) -> list[int]:
        """Its surveyed neighbours. Both ends of a link are fixed, and list each other."""
        def listed(device: Device) -> list[int]:
            return device.listed[max(since for since in device.listed if since <= version)] if device.fixed else []
        return [other for other in listed(self.devices[number]) if number in listed(self.devices[other])]

    def calendar(self, version: int) -> tuple[int, int]:
        return self.calendars[max(since for since in self.calendars if since <= version)]

    def era(self, version: int) -> int:
        return sum(began.version <= version for began in self.eras) - 1

    def era_name(self, version: int) -> bytes:
        return self.heads[self.eras[self.era(version)].version - 1][:16]

    def device(self, number: int, version: int) -> Device:
        require(number < len(self.devices) and self.devices[number].keys[0].since <= version,
                f"device {number} is not in the roster")
        return self.devices[number]

    def _described(self, number: int, name: str) -> str:
        marks = "" if self.names_show_marks else r"\x80-\x9f\u2028-\u202e\u2066-\u2069"
        name = re.sub(rf"[\0-\x1f\x7f{marks}]", "?", name)
        return f"device {number} ({name})" if name else f"device {number}"

    def describe(self, number: int) -> str:
        return self._described(number, self.device(number, self.version).name)

    def holders(self, number: int) -> set[int]:
        """The device of that number, and any that had it on a merged branch, by the numbers that they have now."""
        keys = self.devices[number].keys if number < len(self.devices) else []
        return {number, *(key.heir for key in keys if key.heir is not None)}

    def describe_holders(self, number: int) -> str:
        """Also names any device that had the number on a merged branch."""
        holders = self.holders(number)
        names = (self.devices[each].name or f"device {each}" for each in sorted(holders))
        return self._described(number, " or ".join(names)) if len(holders) > 1 else self.describe(number)

    def seating(self, number: int, version: int) -> Seating:
        require(number < len(self.seatings) and self.seatings[number].since <= version,
                f"seating {number} is not in the roster")
        return self.seatings[number]

    def check_evidence(self, number: int, version: int, message: bytes, signature: bytes) -> None:
        """Any key that the device had held by that version will do."""
        keys = (key.public for key in self.device(number, version).keys if key.since <= version)
        require(signed_by(keys, message, signature), f"a signature in the evidence is not device {number}'s")


def _text(padded: bytes) -> str:
    return padded.split(b"\0")[0].decode(errors="replace")


def _rate_calendar(roster: Roster, reader: Reader) -> None:
    kind, tick = roster.calendars[roster.version] = reader.u(8), reader.i64()
    require(kind <= 2 and 1 <= tick <= 60 * 10**9, "the calendar's rating is out of range")


def _place(roster: Roster, reader: Reader) -> int:
    number = reader.u(32)
    roster.device(number, roster.version).places[roster.version] = _text(reader.take(60))
    return number


def _move(roster: Roster, change: Change, reader: Reader) -> None:
    device = roster.devices[_place(roster, reader)]
    device.moves.append((change, device.places[roster.version]))


def _set_gateway(roster: Roster, reader: Reader) -> None:
    device, gateway = roster.device(reader.u(32), roster.version), reader.u(8)
    require(gateway <= 1, "an update of the roster is malformed")
    device.was_gateway |= bool(device.flags & GATEWAY)
    device.flags = device.flags & ~GATEWAY | gateway * GATEWAY


def _enrol(roster: Roster, reader: Reader, began: int | None = None) -> None:
    key, flags, name = reader.take(32), reader.u(8), _text(reader.take(31))
    require(flags < 32, "a device has unknown flags")
    require(len(roster.devices) < MAX_DEVICES, "the roster has too many devices")
    roster.devices.append(Device(flags, [Key(key, roster.version, began=began)], name=name, names={0: name}))


def _seat(roster: Roster, voters: list[int]) -> None:
    count = len(voters)
    require(len(set(voters)) == count <= 31 and all(roster.device(v, roster.version).fixed for v in voters),
            "the voters are not up to 31 distinct fixed devices")
    faulty = min((count - 1) // 3, 9) if count and roster.terms.tolerated_faults else 0
    new = Seating(voters, roster.version, faulty, (count + faulty) // 2 + 1, len(roster.eras) - 1)
    for old in roster.seatings[-1:]:
        require(old.era != new.era or old.quorum + new.quorum > len({*old.voters, *voters}) + min(old.faulty, faulty),
                "two seatings in a row could have quorums with no sound voter in common")
    roster.seatings.append(new)


def _change_keys(roster: Roster, kind: int, change: Change, items: Reader) -> None:
    device = roster.device(items.u(32), roster.version)
    live = [key for key in device.keys if key.ended is None]
    if kind == ROTATE:
        own = sum(key.heir is None for key in device.keys)
        require(len(live) == 1 and own < 256, "a key is rotated that cannot be")
        device.keys.append(Key(items.take(32), change.version, began=change.effective))
    elif kind == RETIRE:
        require(len(live) == 2, "a key is retired that has no successor")
        live[0].ended = change
    else:
        require(device.revoked is None and (live or kind == REVOKE), "a device is revoked or retired twice")
        if kind == REVOKE:
            device.revoked = change
        else:
            device.withdrawn = change
        _end([key for key in device.keys if key.heir is None], change)


def _end(keys: list[Key], change: Change) -> None:
    for key in keys:
        ended = key.ended or change
        key.ended = ended._replace(effective=min(ended.effective, change.effective))


def _unpack(items: Reader) -> Iterator[tuple[int, Reader]]:
    number, value = 0, b""
    while items.left():
        number += items.v(MAX_DEVICES)
        value = value[:items.v(len(value))] + items.take(items.v())
        require(len(value) <= 750, "an update of the roster is malformed")
        yield number, Reader(value)


def _read_site(value: Reader) -> Site:
    zones = []
    while zone := value.take(value.v()):
        zones.append(zone.decode(errors="replace"))
    return Site(tuple(zones), tuple(value.z(10**11) for _ in range(3 if value.left() else 0)))


def _read_links(roster: Roster, number: int, value: Reader) -> list[int]:
    links: list[int] = []
    while value.left():
        links.append(links[-1] + 1 + value.v() if links else number + value.z())
    require(len(links) <= 240 and number not in links and all(0 <= other < len(roster.devices) for other in links),
            "a survey of the roster is malformed")
    return links


def _amend(roster: Roster, kind: int, items: Reader) -> None:
    for number, value in _unpack(items):
        device = roster.device(number, roster.version)
        if kind == SITE:
            device.sites[roster.version] = _read_site(value)
        elif kind == SURVEY:
            device.listed[roster.version] = _read_links(roster, number, value)
        elif kind == COVER:
            device.covers.append(Cover(value.u(64), value.u(8), value.v(), value.v(), value.take(32), value.take(32)))
            require(device.covers[-1].first < device.covers[-1].end, "a cover is empty")
        elif kind == RENAME:
            device.name = device.names[roster.version] = _text(value.take(min(value.left(), 31)))
        else:
            device.roles[roster.version] = flags = value.v(31)
            require(not (flags ^ device.flags) & (COLLECTOR if flags & COLLECTOR else VEHICLE | COLLECTOR),
                    "a device changes between fixed, vehicle and collector")
        require(not value.left(), "an update of the roster is malformed")


def _skip_further_ratings(reader: Reader) -> None:
    """Channels, switching, detection and timed frames. No bound rests on them."""
    limits = [(1, 256), (0, 10**8), (0, 10**8), (0, 1)]
    count = reader.u(8)
    require(count <= len(limits), "the roster has ratings that only a newer program knows")
    for least, most in limits[:count]:
        require(least <= reader.i64() <= most, "a term of the roster is out of range")


def _read_founding(reader: Reader) -> Roster:
    magic, form = reader.take(4), reader.u(8)
    require(magic == b"MTRF" and 1 <= form <= 6, "this is not a roster of format 1 to 6")
    require(reader.u(32) == 1, "the roster is a draft")
    authority = reader.take(32)
    sealed = reader.i64()
    limits = [(0, 200_000), (0, 400_000), (0, 100_000), (0, 100_000), (1, 10**7), (0, 10**9), (0, 10**12),
              (80, 65_000), (100, 20_000)]
    figures = [reader.i64() for _ in limits]
    roster = Roster(authority, Terms(reader.u(8), *figures[:-1]), figures[-1], authority, eras=[Change(1, sealed)])
    require(all(least <= figure <= most for figure, (least, most) in zip(figures, limits))
            and not 0 < roster.terms.bit_rate < 1000 and roster.terms.tolerated_faults <= 1,
            "a term of the roster is out of range")
    places = 0
    if form > 1:
        _rate_calendar(roster, reader)
        places = reader.u(32)
    if form > 2:
        _skip_further_ratings(reader)
    site_bytes = reader.u(32) if form >= 5 else 0
    if form == 4 or form >= 5 and reader.v(1):
        roster.spare = reader.take(32)
    if form == 6:
        require(roster.spare, "the roster guards a spare that it lacks")
        roster.guarded_spares = (roster.spare,)
    count = reader.u(32)
    voters = [reader.u(32) for _ in range(reader.u(8))]
    for _ in range(count):
        _enrol(roster, reader)
    placed = [_place(roster, reader) for _ in range(places)]
    require(placed == sorted(set(placed)), "the roster's places are out of order")
    sites = Reader(reader.take(site_bytes))
    while sites.left():
        require(block := sites.take(sites.v(768)), "the roster's zones are malformed")
        _amend(roster, SITE, Reader(block))
    _seat(roster, voters)
    head = sha256(reader.since(0)).digest()
    require(signed_by([authority], b"MTRF" + head, reader.take(64)), "the roster's signature is not its authority's")
    roster.sections.append(reader.since(0))
    roster.heads.append(head)
    return roster


def _through(roster: Roster, version: int) -> Roster:
    """A copy, as it was at that version. It shares the branches that were merged by then."""
    copy = _read_founding(Reader(roster.sections[0]))
    copy.merged = {since: branch for since, branch in roster.merged.items() if since <= version}
    for section in roster.sections[1:version]:
        _read_update(copy, Reader(section))
    return copy


def _carried_branch(roster: Roster) -> Roster:
    parted = int.from_bytes(b"".join(roster.carried[:1])[5:9], "big")
    require(1 < parted <= roster.version - len(roster.carried), "a merge has no branch")
    branch = _through(roster, parted - 1)
    for reader in map(Reader, roster.carried):
        while reader.left():
            _read_update(branch, reader)
    return branch


def _speaks_for(roster: Roster, branch: Roster) -> bool:
    """Whether the branch accepts the roster's signer: its own, or the heir of one that it has not seen named, by
    its spare or a later one."""
    if roster.signer == branch.signer:
        return True
    for named, spares in reversed(roster.successions):
        if branch.find(named, roster.heads[named - 1]):
            return False
        if branch.spare in spares:
            return True
    return False


def _merge(roster: Roster, change: Change) -> None:
    branch = roster.merged[roster.version] = roster.merged.get(roster.version) or _carried_branch(roster)
    require(branch.version < roster.version, "a merge is no later than its branch")
    require(_speaks_for(roster, branch), "a merge is signed by a key that its branch does not accept")
    if roster.spare in branch.guarded_spares:
        roster.spare, roster.guarded_spares = branch.spare, branch.guarded_spares
    require(not branch.guarded_spares or {*roster.guarded_spares} & {*branch.guarded_spares},
            "a merge drops the spare key that its branch guards")
    numbers = {device.keys[0].public: number for number, device in enumerate(roster.devices)}
    for number, device in enumerate(branch.devices):
        for key in device.keys:
            owner = branch.owner(number, key)
            heir = numbers.get(owner.keys[0].public, MAX_DEVICES)
            require(max(heir, number) < len(roster.devices) and (roster.devices[heir].revoked or not owner.revoked),
                    f"a merge leaves out the other branch's device {number}, or its revocation")
            held = roster.devices[number].keys
            if all(each.public != key.public for each in held):
                ended = change._replace(effective=(key.ended or change).effective)
                held.append(Key(key.public, NEVER, ended, heir=heir))
    roster.eras += [change] * (len(branch.eras) - len(roster.eras))
    roster.seatings += [Seating([], roster.version, 0, 1, 0)] * (len(branch.seatings) - len(roster.seatings))
    roster.branches += [inner for inner in branch.branches if all(inner is not each for each in roster.branches)]
    roster.branches.append(branch)
    require(len(roster.branches) <= 256, "the roster has too many merged branches")


def _read_update(roster: Roster, reader: Reader) -> None:
    start = reader.place
    roster.version += 1
    magic, form = reader.take(4), reader.u(8)
    require(magic == b"MTRU" and 1 <= form <= 6 and reader.u(32) == roster.version <= 200_000
            and reader.take(32) == roster.heads[-1],
            f"version {roster.version} of the roster does not follow from the one before")
    change = Change(roster.version, reader.i64(), reader.i64() if form > 2 else None,
                    OtherDates(reader.i64(), reader.u(32), reader.i64(), reader.i64()) if form == 5 else OtherDates())
    kind = reader.u(8)
    items = Reader(reader.take(reader.u(16)))
    key = roster.spare if kind in (SUCCESSOR, GUARDED_SPARE) else roster.signer
    require(key and signed_by([key], reader.since(start), reader.take(64)),
            f"version {roster.version} of the roster is not signed by its authority")
    require((ENROL <= kind <= GUARDED_SPARE or kind >= FIRST_OPTIONAL)
            and 1 <= items.left() <= {SPARE: 32, SUCCESSOR: 32, GUARDED_SPARE: 32, CARRY: 2048}.get(kind, 768),
            "an update of the roster is malformed")
    if kind == MERGE:
        _merge(roster, change)
    if kind == CARRY:
        roster.carried.append(items.data)
    else:
        roster.carried.clear()
        _apply(roster, kind, change, items)
    roster.sections.append(reader.since(start))
    roster.heads.append(sha256(roster.sections[-1]).digest())


def _apply(roster: Roster, kind: int, change: Change, items: Reader) -> None:
    voters = []
    while items.left() and kind < FIRST_OPTIONAL:
        if kind == ENROL:
            _enrol(roster, items, change.effective)
        elif kind in (RESEAT, NEW_ERA, MERGE):
            voters.append(items.u(32))
        elif kind == CALENDAR:
            _rate_calendar(roster, items)
        elif kind == PLACE:
            _move(roster, change, items)
        elif kind == SPARE:
            require(not roster.guarded_spares, "a guarded spare key is replaced by the signer")
            roster.spare = items.take(32)
        elif kind == GUARDED_SPARE:
            roster.guarded_spares = (*(roster.guarded_spares or (roster.spare,)), items.take(32))
            roster.spare = roster.guarded_spares[-1]
            require(len(roster.guarded_spares) <= 64, "the roster has had too many spare keys")
        elif kind == SUCCESSOR:
            roster.signer = items.take(32)
            roster.successions += ((roster.version, (*roster.guarded_spares, roster.spare)),)
        elif SITE <= kind <= ROLE:
            _amend(roster, kind, items)
        elif kind == SET_GATEWAY:
            _set_gateway(roster, items)
        else:
            _change_keys(roster, kind, change, items)
    if kind in (NEW_ERA, MERGE):
        roster.eras.append(change)
    if voters:
        _seat(roster, voters)


def read_roster(data: bytes) -> Roster:
    """Checks the file against the authority that it names. Whether to trust that authority is up to the caller."""
    reader = Reader(data)
    roster = _read_founding(reader)
    while reader.left():
        _read_update(roster, reader)
    for number, device in enumerate(roster.devices):
        for key in device.keys:
            owner = roster.owner(number, key)
            for end in filter(None, (owner.withdrawn, owner.revoked)):
                _end([key], end)
    return roster
