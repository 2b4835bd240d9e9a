"""The roster file and its history: docs/formats-roster.md."""

import re
from dataclasses import dataclass, field
from hashlib import sha256
from typing import NamedTuple

from .answer import Answer
from .wire import Reader, require, signed_by

VEHICLE, ANCHOR, COLLECTOR, GATEWAY = 1, 2, 4, 8
ENROL, ROTATE, RETIRE, REVOKE, RESEAT, NEW_ERA, CALENDAR, PLACE, SET_GATEWAY, SPARE, SUCCESSOR = range(1, 12)
FORMATS = (1, 2, 3, 4)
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

    def precedes(self, answer: Answer, era: int) -> bool:
        """Whether it was signed before that answer was given, by the mine's clock."""
        return answer.interval is not None and era == self.other.era and answer.interval.earliest > self.other.signed

    def seems_in_effect(self, answer: Answer, era: int, lead: int) -> bool:
        """For an answer with no true time. Without a date in its era, `lead` is allowed for each era."""
        if answer.true_interval or not answer.interval:
            return False
        if era == self.other.era and self.other.effective != NEVER:
            return answer.interval.earliest >= self.other.effective
        return answer.interval.earliest - era * lead >= max(1, self.effective)


@dataclass
class Key:
    public: bytes
    since: int
    ended: Change | None = None
    began: int | None = None
    """The date of the update that brought the key in. None for a founding key."""

    def live_in(self, version: int) -> bool:
        return self.since <= version and (self.ended is None or version < self.ended.version)


@dataclass
class Device:
    flags: int
    keys: list[Key]
    revoked: Change | None = None
    name: str = ""
    places: dict[int, str] = field(default_factory=lambda: {0: ""})
    """By the version that set each."""
    moves: list[tuple[Change, str]] = field(default_factory=list)
    """Each update that gave it a place."""

    def place(self, version: int, made: int | None, old: bool = False) -> str:
        """Where it was by that version, or by a later one that was in effect at that time.

        `old`: as version 0.2 had it, which filled in only a missing place, and with the newest.
        """
        place = bound = self.places[max(since for since in self.places if since <= version)]
        later = [(change, moved) for change, moved in self.moves if change.version > version]
        for change, moved in later[-1:] if old else later[:1]:
            if not bound and (change.signed is None or change.signed <= change.effective):
                place = moved
        for change, moved in later:
            if not old and made is not None and change.effective <= made:
                place = moved
        return bound if place == bound else f"{place} (entered later{bound and ', in place of ' + bound})"

    def place_caution(self, version: int, answer: Answer) -> str:
        """Not empty if the place turns on the date of a move, and there is no true time to hold against that."""
        moved = any(change.version > version and change.signed is not None and change.effective < change.signed
                    for change, _ in self.moves)
        by_mesh = any(self.place(version, edge) != self.place(version, None) for edge in answer.interval or [2**62])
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
    """A bundle of version 2 or less held any mesh time against the authority's dates, as if it were true time."""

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

    def describe(self, number: int) -> str:
        name = re.sub(r"[\0-\x1f\x7f]", "?", self.device(number, self.version).name)
        return f"device {number} ({name})" if name else f"device {number}"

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
    device.flags = device.flags & ~GATEWAY | gateway * GATEWAY


def _enrol(roster: Roster, reader: Reader, began: int | None = None) -> None:
    key, flags, name = reader.take(32), reader.u(8), _text(reader.take(31))
    require(flags < 16, "a device has unknown flags")
    require(len(roster.devices) < MAX_DEVICES, "the roster has too many devices")
    roster.devices.append(Device(flags, [Key(key, roster.version, began=began)], name=name))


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
        require(len(live) == 1 and len(device.keys) < 256, "a key is rotated that cannot be")
        device.keys.append(Key(items.take(32), change.version, began=change.effective))
    elif kind == RETIRE:
        require(len(live) == 2, "a key is retired that has no successor")
        live[0].ended = change
    else:
        require(device.revoked is None, "a device is revoked twice")
        device.revoked = change
        for key in device.keys:
            ended = key.ended or change
            key.ended = ended._replace(effective=min(ended.effective, change.effective))


def _skip_further_ratings(reader: Reader) -> None:
    """Channels, switching, detection and timed frames. No bound rests on them."""
    limits = [(1, 256), (0, 10**8), (0, 10**8), (0, 1)]
    count = reader.u(8)
    require(count <= len(limits), "the roster has ratings that only a newer program knows")
    for least, most in limits[:count]:
        require(least <= reader.i64() <= most, "a term of the roster is out of range")


def _read_founding(reader: Reader) -> tuple[Roster, bytes]:
    magic, form = reader.take(4), reader.u(8)
    require(magic == b"MTRF" and form in FORMATS, "this is not a roster of format 1 to 4")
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
    if form > 3:
        roster.spare = reader.take(32)
    count = reader.u(32)
    voters = [reader.u(32) for _ in range(reader.u(8))]
    for _ in range(count):
        _enrol(roster, reader)
    placed = [_place(roster, reader) for _ in range(places)]
    require(placed == sorted(set(placed)), "the roster's places are out of order")
    _seat(roster, voters)
    head = sha256(reader.since(0)).digest()
    require(signed_by([authority], b"MTRF" + head, reader.take(64)), "the roster's signature is not its authority's")
    return roster, head


def _read_update(roster: Roster, head: bytes, reader: Reader) -> bytes:
    start = reader.place
    roster.version += 1
    magic, form = reader.take(4), reader.u(8)
    require(magic == b"MTRU" and form in (*FORMATS, 5) and reader.u(32) == roster.version <= 200_000
            and reader.take(32) == head,
            f"version {roster.version} of the roster does not follow from the one before")
    change = Change(roster.version, reader.i64(), reader.i64() if form > 2 else None,
                    OtherDates(reader.i64(), reader.u(32), reader.i64(), reader.i64()) if form == 5 else OtherDates())
    kind = reader.u(8)
    items = Reader(reader.take(reader.u(16)))
    key = roster.spare if kind == SUCCESSOR else roster.signer
    require(key and signed_by([key], reader.since(start), reader.take(64)),
            f"version {roster.version} of the roster is not signed by its authority")
    require(ENROL <= kind <= SUCCESSOR and 1 <= items.left() <= (768 if kind < SPARE else 32),
            "an update of the roster is malformed")
    voters = []
    while items.left():
        if kind == ENROL:
            _enrol(roster, items, change.effective)
        elif kind in (RESEAT, NEW_ERA):
            voters.append(items.u(32))
        elif kind == CALENDAR:
            _rate_calendar(roster, items)
        elif kind == PLACE:
            _move(roster, change, items)
        elif kind == SPARE:
            roster.spare = items.take(32)
        elif kind == SUCCESSOR:
            roster.signer = items.take(32)
        elif kind == SET_GATEWAY:
            _set_gateway(roster, items)
        else:
            _change_keys(roster, kind, change, items)
    if kind == NEW_ERA:
        roster.eras.append(change)
    if voters:
        _seat(roster, voters)
    return sha256(reader.since(start)).digest()


def read_roster(data: bytes) -> Roster:
    """Checks the file against the authority that it names. Whether to trust that authority is up to the caller."""
    reader = Reader(data)
    roster, head = _read_founding(reader)
    roster.heads.append(head)
    while reader.left():
        roster.heads.append(_read_update(roster, roster.heads[-1], reader))
    return roster
