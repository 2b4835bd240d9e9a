"""Recomputes an answer from evidence of version 1: docs/formats-evidence-1.md."""

from collections.abc import Iterator
from math import inf
from typing import NamedTuple

from .answer import ANCHOR_TOLERANCE, HOLDOVER, SYNCHRONIZED, UNSYNCHRONIZED, Answer, Scales
from .carry import LOWER, UPPER, Point, Sample, drift, freedom, outward, tightest_first
from .first_parts import (GROUP_CERTIFICATE, GROUP_FIX, MINE_CERTIFICATE, OTHER_FIX, TRUE_FIX, Certificate, FirstOpener,
                          Fix, Witness)
from .roster import Roster
from .wire import MAX_COUNTER, SECOND, Bounds, Refused, Start, require

GRACE = 3 * SECOND


class Source(NamedTuple):
    when: Bounds
    said: Bounds
    direct: bool


class Survey:
    """What one fix proves of its rulers."""

    def __init__(self, fix: Fix, roster: Roster, version: int) -> None:
        fixed = roster.device(fix.issuer.device, version).fixed
        self.fix = fix
        self.terms = roster.terms
        self.link = freedom(roster.terms, fixed, against_true_time=False)
        self.ruler = freedom(roster.terms, fixed, against_true_time=fix.charter is None)

    def is_member(self, start: Start, ruler: int) -> bool:
        return self.fix.charter is not None and self.fix.charter.members[ruler] == start

    def said(self, witness: Witness, ruler: int) -> Bounds | None:
        claim = witness.claim
        if self.fix.charter is None:
            return claim.truth
        if self.is_member(claim.speaker, ruler):
            return Bounds(claim.at, claim.at)
        return next((rulers.get(ruler) for group, rulers in claim.datums if group == self.fix.charter.group), None)

    def when(self, witness: Witness) -> Bounds:
        return Bounds(self.link.project(LOWER, *witness.lower, witness.claim.at),
                      self.link.project(UPPER, *witness.upper, witness.claim.at))

    def sources(self, ruler: int) -> Iterator[Source]:
        for witness in self.fix.witnesses:
            said, when = self.said(witness, ruler), self.when(witness)
            if ruler in witness.rulers and said and when.of_counter():
                yield Source(when, said, self.is_member(witness.claim.speaker, ruler))
        if pulse := self.fix.pulse:
            yield Source(Bounds(pulse.x, pulse.x + self.terms.tick_ns), pulse.bounds, False)

    def edge_at_fix(self, side: int, ruler: int) -> int | None:
        edges, direct = [], []
        for when, said, is_direct in self.sources(ruler):
            near = Point(when.latest, said.earliest) if side == LOWER else Point(when.earliest, said.latest)
            edges.append(self.ruler.towards(side, near, self.fix.baselines.get(ruler), self.fix.at))
            if is_direct:
                direct.append(edges[-1])
        seconded = tightest_first(side, edges)[self.terms.tolerated_faults:]
        return next(iter(tightest_first(side, seconded + direct)), None)

    def at_reading(self, ruler: int, reading: int) -> Bounds | None:
        """The edges may come out reversed."""
        after = reading + self.terms.tick_ns
        if self.is_member(self.fix.issuer, ruler):
            return Bounds(reading, after)
        earliest, latest = self.edge_at_fix(LOWER, ruler), self.edge_at_fix(UPPER, ruler)
        if earliest is None or latest is None or not Bounds(earliest, latest).valid():
            return None
        surveyed = Sample(self.fix.at, Bounds(earliest, latest))
        return self.ruler.across(surveyed, self.fix.baselines.get(ruler), reading, after)

    def by_witness(self, witness: Witness | None, ruler: int, reading: int) -> Bounds | None:
        """What one witness's claim gives with no baseline; where it is silent, what the fix gives."""
        if witness is None or not (said := self.said(witness, ruler)) or not (when := self.when(witness)).of_counter():
            return self.at_reading(ruler, reading)
        return Bounds(self.ruler.project(LOWER, Point(when.latest, said.earliest), None, reading),
                      self.ruler.project(UPPER, Point(when.earliest, said.latest), None, reading + self.terms.tick_ns))

    def member_time(self, certificate: Certificate, line: Bounds, side: int, y: int) -> int:
        cone = 481_000 + self.terms.offset_ppb
        if y < line.earliest:
            return certificate.start + y - line.earliest + side * drift(y - line.earliest, cone)
        if y > line.latest:
            return certificate.until + y - line.latest + side * drift(y - line.latest, cone)
        span, length = certificate.until - certificate.start, line.latest - line.earliest
        return certificate.start + outward(side, span * (y - line.earliest), length)

    def time_line(self, certificate: Certificate, reading: int, witness: Witness | None = None) -> Bounds | None:
        lows, highs = [], []
        for member, line in enumerate(certificate.lines):
            ruler = self.by_witness(witness, member, reading)
            if ruler and max(abs(ruler.earliest), abs(ruler.latest)) <= MAX_COUNTER:
                lows.append(self.member_time(certificate, line, LOWER, ruler.earliest))
                highs.append(self.member_time(certificate, line, UPPER, ruler.latest))
        members = len(certificate.lines)
        outvoted = self.terms.tolerated_faults if members == 4 else 0
        to_skip = outvoted - (members - len(lows))
        return Bounds(sorted(lows)[to_skip], sorted(highs)[-1 - to_skip]).unless_reversed() if to_skip >= 0 else None


class FirstEvidence:
    """The opened parts of one stamp."""

    def __init__(self, parts: list[bytes], issuer: Start, roster: Roster, version: int) -> None:
        self.certificates: dict[int, Certificate] = {}
        self.surveys: dict[int, Survey] = {}
        for encoded in parts:
            kind, part = FirstOpener(encoded, roster, version).open_first()
            require(kind not in self.certificates and kind not in self.surveys, "two parts are of one kind")
            if isinstance(part, Certificate):
                self.certificates[kind] = part
            else:
                require(part.issuer == issuer, "a fix is from another device or start")
                self.surveys[kind] = Survey(part, roster, version)

    def footing(self, certificate: Certificate | None, kinds: list[int]) -> Survey | None:
        """The first fix of those kinds that goes with the certificate."""
        surveys = (self.surveys[kind] for kind in kinds if kind in self.surveys)
        return next((survey for survey in surveys if certificate and survey.fix.charter == certificate.charter), None)

    def time_line(self, certificate: Certificate, kinds: list[int], reading: int) -> Bounds | None:
        survey = self.footing(certificate, kinds)
        return survey.time_line(certificate, reading) if survey else None

    def claims(self, reading: int) -> Iterator[tuple[int, Scales]]:
        """Each witness, with what its claim says of mesh time, group time or true time."""
        mine = self.certificates.get(MINE_CERTIFICATE)
        if mine and (survey := self.footing(mine, [GROUP_FIX, OTHER_FIX])):
            for witness in survey.fix.witnesses:
                yield witness.claim.speaker.device, (survey.time_line(mine, reading, witness), None, None)
        local = self.certificates.get(GROUP_CERTIFICATE, mine)
        if local and (survey := self.footing(local, [GROUP_FIX])):
            for witness in survey.fix.witnesses:
                yield witness.claim.speaker.device, (None, survey.time_line(local, reading, witness), None)
        if survey := self.surveys.get(TRUE_FIX):
            for witness in survey.fix.witnesses:
                yield witness.claim.speaker.device, (None, None, survey.by_witness(witness, 0, reading))

    def answer(self, reading: int, time: int | None) -> Answer:
        truth = self.surveys[TRUE_FIX].at_reading(0, reading) if TRUE_FIX in self.surveys else None
        truth = truth and truth.unless_reversed()
        if time is None:
            return Answer(UNSYNCHRONIZED, None, None, False, 0, None, truth)
        mine = self.certificates.get(MINE_CERTIFICATE)
        if mine is None or (line := self.time_line(mine, [GROUP_FIX, OTHER_FIX], reading)) is None:
            raise Refused("the evidence gives no mine-wide interval")
        low, high = line
        synchronized = high >= mine.start - GRACE and low <= mine.until + GRACE
        true_earliest, true_latest = truth or (-inf, inf)
        edges = [low, high, time]
        if mine.anchored_from is not None or low < mine.start or high > mine.until + GRACE:
            edges += [int(min(low, max(low - ANCHOR_TOLERANCE, true_earliest))),
                      int(max(high, min(high + ANCHOR_TOLERANCE, true_latest)))]
        anchored = (synchronized and mine.anchored_from is not None and mine.anchored_from <= low
                    and high <= mine.until and true_latest <= low + ANCHOR_TOLERANCE
                    and true_earliest >= high - ANCHOR_TOLERANCE)
        local = self.certificates.get(GROUP_CERTIFICATE, mine)
        group_line = self.time_line(local, [GROUP_FIX], reading)
        return Answer(SYNCHRONIZED if synchronized else HOLDOVER, time, Bounds(min(edges), max(edges)), anchored,
                      local.charter.group if group_line else 0, group_line, truth)
