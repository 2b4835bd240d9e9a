"""Opens evidence of version 1, and checks its signatures: docs/formats-evidence-1.md."""

from dataclasses import dataclass
from hashlib import sha256
from typing import NamedTuple

from .carry import Point, Sample
from .roster import Roster
from .wire import SECOND, Bounds, Reader, Refused, Start, counter, require

MINE_CERTIFICATE, GROUP_CERTIFICATE, TRUE_FIX, GROUP_FIX, OTHER_FIX = range(0x10, 0x15)
BINDING, ANCHORED = 1, 2
MAX_DEVICE = MAX_FIGURE = 10**6


class Charter(NamedTuple):
    members: list[Start]
    group: int
    encoded: bytes


class Claim(NamedTuple):
    speaker: Start
    at: int
    datums: list[tuple[int, dict[int, Bounds]]]
    truth: Bounds | None


class Edge(NamedTuple):
    near: Point
    far: Point | None


class Witness(NamedTuple):
    rulers: list[int]
    claim: Claim
    lower: Edge
    upper: Edge


@dataclass
class Fix:
    issuer: Start
    charter: Charter | None
    at: int
    baselines: dict[int, Sample]
    pulse: Sample | None
    witnesses: list[Witness]


@dataclass
class Certificate:
    charter: Charter
    start: int
    until: int
    lines: list[Bounds]
    binding: bool
    anchored_from: int | None
    seating: int


def _rising(numbers: list[int]) -> bool:
    return numbers == sorted(set(numbers))


class FirstOpener(Reader):
    """Reads one part against one version of the roster."""

    def __init__(self, data: bytes, roster: Roster, version: int) -> None:
        super().__init__(data)
        self.roster = roster
        self.version = version

    def open_first(self) -> tuple[int, Fix | Certificate]:
        kind = self.u(8)
        part: Fix | Certificate
        if kind in (MINE_CERTIFICATE, GROUP_CERTIFICATE):
            part = self.certificate()
            digest = sha256(self.since(1)).digest()
            (self.votes if kind == MINE_CERTIFICATE else self.endorsements)(part, digest)
        elif kind in (TRUE_FIX, GROUP_FIX, OTHER_FIX):
            part = self.fix(kind == TRUE_FIX)
        else:
            raise Refused("a part of the evidence is of an unknown kind")
        require(not self.left(), "a part of the evidence has bytes left over")
        return kind, part

    def signature(self, device: int, message: bytes) -> None:
        self.roster.check_evidence(device, self.version, message, self.take(64))

    def is_fixed(self, device: int) -> bool:
        return self.roster.device(device, self.version).fixed

    def start(self) -> Start:
        return Start(self.v(MAX_DEVICE), self.u(64))

    def charter(self) -> Charter:
        first = self.place
        members = [self.start() for _ in range(self.v(4))]
        require(members and _rising([member.device for member in members]), "a charter's members are out of order")
        self.u(64), self.u(32), self.v(2**40), self.u(8)  # birth, map, generation, reach
        encoded = self.since(first)
        return Charter(members, int.from_bytes(sha256(encoded).digest()[:8], "big") | 1, encoded)

    def certificate(self) -> Certificate:
        require(self.u(8) == 1, "a certificate is of an unknown version")
        charter = self.charter()
        self.v(2**40)  # number
        start, span = self.v(2**62), self.v(3600 * SECOND)
        require(span >= 5 * SECOND, "a certificate is too short")
        lines = []
        for member in charter.members:
            first, length = counter(self.z()), self.z() + span
            require(self.is_fixed(member.device), "a datum's member is not a fixed device")
            require(length >= 0 and abs(span - length) * SECOND <= length * (479_000 - self.roster.terms.offset_ppb),
                    "a certificate's line is too steep")
            lines.append(Bounds(first, first + length))
        flags = self.v(7)
        anchored_from = self.v(2**62) if flags & ANCHORED else None
        seating = self.v(2**32 - 1)
        self.v(31), self.z(MAX_FIGURE), self.z(MAX_FIGURE), self.u(8)  # support, slew, turn, reach
        require(self.endorsements_needed(charter) <= len(lines), "a datum is too small to outvote a fault")
        return Certificate(charter, start, start + span, lines, bool(flags & BINDING), anchored_from, seating)

    def endorsements_needed(self, charter: Charter) -> int:
        return (len(charter.members) + self.roster.terms.tolerated_faults) // 2 + 1

    def endorsements(self, certificate: Certificate, digest: bytes) -> None:
        members = certificate.charter.members
        signers = []
        for _ in range(self.v(len(members))):
            signers.append(self.v(len(members) - 1))
            self.signature(members[signers[-1]].device, b"meshtime endorsement" + digest)
        require(_rising(signers) and len(signers) >= self.endorsements_needed(certificate.charter),
                "a certificate lacks endorsements")

    def votes(self, certificate: Certificate, digest: bytes) -> None:
        require(certificate.binding, "a mine-wide certificate is not binding")
        seating = self.roster.seating(certificate.seating, self.version)
        seats = []
        for _ in range(self.v(len(seating.voters))):
            first = self.place
            seat, has_mean = divmod(self.v(2 * len(seating.voters) - 1), 2)
            self.z(MAX_FIGURE) if has_mean else None, self.v(MAX_FIGURE)  # regional mean, half-width
            self.signature(seating.voters[seat], b"meshtime vote" + digest + self.since(first))
            seats.append(seat)
        require(_rising(seats) and len(seats) >= seating.quorum, "a certificate lacks a quorum of votes")

    def ruler_claim(self, at: int) -> Bounds:
        bounds = self.bounds(at)
        self.z(2**40)  # lag
        return bounds

    def statement(self) -> Claim:
        first = self.place
        head = self.u(8)
        require(head >> 3 == 2, "a claim is of an unknown version")
        speaker, at = self.start(), counter(self.z())
        datums = []
        for _ in range((head & 3).bit_count()):
            group = self.u(64)
            require(group, "a claim names no group")
            datums.append((group, {ruler: self.ruler_claim(at) for ruler in self.mask(4)}))
        truth = self.ruler_claim(at) if head & 4 else None
        self.take(16)
        self.signature(speaker.device, b"meshtime beacon" + self.since(first))
        return Claim(speaker, at, datums, truth)

    def point(self, base: Point) -> Point:
        step = self.z()
        point = Point(base.x + step, base.y + step + self.z())
        require(max(abs(point.x), abs(point.y)) <= 2**59, "a crossing is out of range")
        return point

    def edge(self, base: Point, has_far: bool) -> Edge:
        near = self.point(base)
        return Edge(near, self.point(near) if has_far else None)

    def witness(self, size: int, at: int) -> Witness:
        rulers, claim, fars = self.mask(size), self.statement(), self.mask(2)
        base = Point(claim.at, at)
        return Witness(rulers, claim, self.edge(base, 0 in fars), self.edge(base, 1 in fars))

    def fix(self, of_true_time: bool) -> Fix:
        issuer = self.start()
        has_feed = self.roster.device(issuer.device, self.version).is_anchor(self.version)
        charter = None if of_true_time else self.charter()
        size = len(charter.members) if charter else 1
        at = counter(self.z())
        baselines = {ruler: Sample(at - self.v(54 * SECOND), self.bounds()) for ruler in self.mask(size)}
        pulse = Sample(counter(at + self.z()), self.bounds()) if of_true_time and self.v(1) else None
        require(pulse is None or has_feed, "a device with no feed claims a pulse")
        witnesses = [self.witness(size, at) for _ in range(self.v(16))]
        devices = [witness.claim.speaker.device for witness in witnesses]
        require(_rising(devices) and issuer.device not in devices and all(map(self.is_fixed, devices)),
                "the witnesses are not other fixed devices, in order")
        for _ in range(self.v(64)):
            self.v(MAX_DEVICE)
            require(self.u(8) in (3, 5, 6, 7, 8), "a neighbour is left out for an unknown reason")
        return Fix(issuer, charter, at, baselines, pulse, witnesses)
