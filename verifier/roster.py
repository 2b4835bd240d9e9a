"""The roster file and its history: docs/formats-roster.md."""

from dataclasses import dataclass, field
from hashlib import sha256
from typing import NamedTuple

from .wire import Reader, require, signed_by

VEHICLE, ANCHOR, COLLECTOR = 1, 2, 4
ENROL, ROTATE, RETIRE, REVOKE, RESEAT = range(1, 6)
MAX_DEVICES = 1_000_000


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


class Change(NamedTuple):
    version: int
    effective: int


@dataclass
class Key:
    public: bytes
    since: int
    ended: Change | None = None

    def live_in(self, version: int) -> bool:
        return self.since <= version and (self.ended is None or version < self.ended.version)


@dataclass
class Device:
    flags: int
    keys: list[Key]
    revoked: Change | None = None

    @property
    def fixed(self) -> bool:
        return not self.flags & (VEHICLE | COLLECTOR)


class Seating(NamedTuple):
    voters: list[int]
    since: int
    faulty: int
    quorum: int


@dataclass
class Roster:
    """Every version at once: each key and seating knows the version that brought it."""

    authority: bytes
    terms: Terms
    version: int = 1
    devices: list[Device] = field(default_factory=list)
    seatings: list[Seating] = field(default_factory=list)

    def device(self, number: int, version: int) -> Device:
        require(number < len(self.devices) and self.devices[number].keys[0].since <= version,
                f"device {number} is not in the roster")
        return self.devices[number]

    def seating(self, number: int, version: int) -> Seating:
        require(number < len(self.seatings) and self.seatings[number].since <= version,
                f"seating {number} is not in the roster")
        return self.seatings[number]

    def check_evidence(self, number: int, version: int, message: bytes, signature: bytes) -> None:
        """Any key that the device had held by that version will do."""
        keys = (key.public for key in self.device(number, version).keys if key.since <= version)
        require(signed_by(keys, message, signature), f"a signature in the evidence is not device {number}'s")


def _enrol(roster: Roster, reader: Reader) -> None:
    key, flags = reader.take(32), reader.u(8)
    reader.take(31)
    require(flags < 8, "a device has unknown flags")
    require(len(roster.devices) < MAX_DEVICES, "the roster has too many devices")
    roster.devices.append(Device(flags, [Key(key, roster.version)]))


def _seat(roster: Roster, voters: list[int]) -> None:
    count = len(voters)
    require(len(set(voters)) == count <= 31 and all(roster.device(v, roster.version).fixed for v in voters),
            "the voters are not up to 31 distinct fixed devices")
    faulty = min((count - 1) // 3, 9) if count and roster.terms.tolerated_faults else 0
    new = Seating(voters, roster.version, faulty, (count + faulty) // 2 + 1)
    for old in roster.seatings[-1:]:
        require(old.quorum + new.quorum > len({*old.voters, *voters}) + min(old.faulty, faulty),
                "two seatings in a row could have quorums with no sound voter in common")
    roster.seatings.append(new)


def _change_keys(roster: Roster, kind: int, change: Change, items: Reader) -> None:
    device = roster.device(items.u(32), roster.version)
    live = [key for key in device.keys if key.ended is None]
    if kind == ROTATE:
        require(len(live) == 1 and len(device.keys) < 256, "a key is rotated that cannot be")
        device.keys.append(Key(items.take(32), change.version))
    elif kind == RETIRE:
        require(len(live) == 2, "a key is retired that has no successor")
        live[0].ended = change
    else:
        require(device.revoked is None, "a device is revoked twice")
        device.revoked = change
        for key in live:
            key.ended = change


def _read_founding(reader: Reader) -> tuple[Roster, bytes]:
    require(reader.take(5) == b"MTRF\x01", "this is not a roster of format 1")
    require(reader.u(32) == 1, "the roster is a draft")
    authority = reader.take(32)
    reader.i64()
    limits = [(0, 200_000), (0, 400_000), (0, 100_000), (0, 100_000), (1, 10**7), (0, 10**9), (0, 10**12),
              (80, 65_000), (100, 20_000)]
    figures = [reader.i64() for _ in limits]
    roster = Roster(authority, Terms(reader.u(8), *figures[:-1]))
    require(all(least <= figure <= most for figure, (least, most) in zip(figures, limits))
            and not 0 < roster.terms.bit_rate < 1000 and roster.terms.tolerated_faults <= 1,
            "a term of the roster is out of range")
    count = reader.u(32)
    voters = [reader.u(32) for _ in range(reader.u(8))]
    for _ in range(count):
        _enrol(roster, reader)
    _seat(roster, voters)
    head = sha256(reader.since(0)).digest()
    require(signed_by([authority], b"MTRF" + head, reader.take(64)), "the roster's signature is not its authority's")
    return roster, head


def _read_update(roster: Roster, head: bytes, reader: Reader) -> bytes:
    start = reader.place
    roster.version += 1
    require(reader.take(5) == b"MTRU\x01" and reader.u(32) == roster.version <= 200_000 and reader.take(32) == head,
            f"version {roster.version} of the roster does not follow from the one before")
    change, kind = Change(roster.version, reader.i64()), reader.u(8)
    items = Reader(reader.take(reader.u(16)))
    require(signed_by([roster.authority], reader.since(start), reader.take(64)),
            f"version {roster.version} of the roster is not signed by its authority")
    require(ENROL <= kind <= RESEAT and 1 <= items.left() <= 768, "an update of the roster is malformed")
    voters = []
    while items.left():
        if kind == ENROL:
            _enrol(roster, items)
        elif kind == RESEAT:
            voters.append(items.u(32))
        else:
            _change_keys(roster, kind, change, items)
    if kind == RESEAT:
        _seat(roster, voters)
    return sha256(reader.since(start)).digest()


def read_roster(data: bytes) -> Roster:
    """Checks the file against the authority that it names. Whether to trust that authority is up to the caller."""
    reader = Reader(data)
    roster, head = _read_founding(reader)
    while reader.left():
        head = _read_update(roster, head, reader)
    return roster
