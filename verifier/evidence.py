"""Recomputes an answer from its evidence: docs/formats-evidence.md, from "Group time" on."""

from collections.abc import Iterable
from functools import reduce
from math import inf
from typing import NamedTuple

from .answer import ANCHOR_TOLERANCE, HOLDOVER, SYNCHRONIZED, UNSYNCHRONIZED, Answer, Scales
from .carry import LOWER, UPPER, Sample, drift, freedom, outward
from .first_evidence import FirstEvidence
from .parts import (GROUP_BEARING, GROUP_DATUM, MARK, ONE_FAULT_WINDOW, OTHER_BEARING, OTHER_DATUM, TRUE_BEARING,
                    Bearing, Datum, Line, Opener)
from .roster import Roster
from .wire import SECOND, Bounds, Refused, Start, require

TWO_FAULT_WINDOW = 118 * SECOND
FRESH = 48 * SECOND
USUAL_NOTICE, LONG_NOTICE = 63 * SECOND, 103 * SECOND


class Panel(NamedTuple):
    members: list[int]
    liars: int


class Lease(NamedTuple):
    time_line: Bounds
    exact: bool
    admits_anchor: bool
    nobody_anchored: bool
    after_parent: bool


def member_time(side: int, line: Line, counter: int, notice: int) -> int | None:
    step = counter - line.counter
    elapsed = step + outward(side, step * (line.slope_before if step < 0 else line.slope), SECOND)
    if not -line.before <= elapsed <= notice:
        return None
    return line.knee + elapsed + side * (drift(max(elapsed - line.after, 0), line.notice + line.notice // 1000) + 2)


def margin_by(line: Line, time: Bounds) -> float:
    if line.exact_until is not None and time.latest <= line.exact_until:
        return 0
    if line.grant is None or time.latest > line.grant.until:
        return inf
    if line.grant.exact_from is None:
        return line.grant.margin
    return min(line.grant.margin, drift(max(line.grant.exact_from - time.earliest, 0), 961_000))


def is_exact(line: Line, time: Bounds) -> bool:
    if line.exact_until is not None and time.latest <= line.exact_until:
        return True
    grant = line.grant
    return bool(grant and grant.exact_from is not None and grant.exact_from <= time.earliest
                and time.latest <= grant.until)


def admits_anchor(line: Line, time: Bounds) -> bool:
    return ((line.anchored or line.anchored_before) and time.earliest >= line.knee - line.before * line.anchored_before
            and time.latest <= line.knee + line.after * line.anchored)


def refuses_anchor(line: Line, time: Bounds) -> bool:
    return time.earliest > line.knee - line.before * (not line.anchored_before) and time.latest < line.unanchored_until


def is_alone(line: Line, time: Bounds) -> bool:
    return is_exact(line, time) or bool(margin_by(line, time) < inf and line.grant and line.grant.unanchored)


def follows_parent(line: Line, time: Bounds) -> bool:
    return is_exact(line, time) or bool(line.grant and line.grant.after_parent and time.latest <= line.grant.until)


class Footing:
    """A datum, and the issuer's bounds on its rulers at the reading, each with its age."""

    def __init__(self, datum: Datum, rulers: dict[int, tuple[Bounds, int]], backed: int, tolerated: int,
                 notice: int) -> None:
        self.datum = datum
        self.lapse = max(datum.born, backed) + datum.term if datum.term else inf
        self.notice = notice
        self.tolerated = tolerated
        self.spare = tolerated if len(datum.members) == 4 else 0
        self.time = self._time(rulers)

    def _panel(self, fresh: list[int], usable: list[int]) -> Panel | None:
        chosen = fresh if self.tolerated else usable
        if len(chosen) + self.spare >= len(self.datum.members):
            return Panel(chosen, self.tolerated)
        return Panel(usable, 2) if len(usable) == 4 else None

    def _time(self, rulers: dict[int, tuple[Bounds, int]]) -> Bounds | None:
        times = {}
        for member in self.datum.lines.keys() & rulers.keys():
            line, (ruler, age) = self.datum.lines[member], rulers[member]
            earliest = member_time(LOWER, line, ruler.earliest, self.notice)
            latest = member_time(UPPER, line, ruler.latest, self.notice)
            if earliest is not None and latest is not None and age <= TWO_FAULT_WINDOW:
                times[member] = Bounds(earliest, latest)
        second = min(sorted(time.latest for time in times.values())[-2:], default=0)
        fresh = [member for member, time in times.items() if rulers[member][1] <= ONE_FAULT_WINDOW
                 and max(time.latest, second) - self.datum.lines[member].knee <= FRESH]
        if not (panel := self._panel(fresh, list(times))):
            return None
        skipped = int(len(panel.members) == 4 and panel.liars == 1)
        return Bounds(sorted(times[member].earliest for member in panel.members)[skipped],
                      sorted(times[member].latest for member in panel.members)[-1 - skipped]).unless_reversed()

    def lease(self) -> Lease | None:
        if not (time := self.time) or time.latest > self.lapse:
            return None
        ages = {member: time.latest - line.knee for member, line in self.datum.lines.items()}
        panel = self._panel([member for member in ages if ages[member] <= FRESH],
                            [member for member in ages if ages[member] <= self.notice])
        lines = [self.datum.lines[member] for member in panel.members] if panel else []
        if not panel or (margin := sorted(margin_by(line, time) for line in lines)[panel.liars]) == inf:
            return None
        tests = (is_exact, admits_anchor, is_alone, refuses_anchor, follows_parent)
        exact, admitting, alone, refusing, following = (sum(test(line, time) for line in lines) for test in tests)
        return Lease(Bounds(time.earliest - int(margin), time.latest + int(margin)), exact > panel.liars,
                     exact > panel.liars and admitting + self.spare >= len(self.datum.members),
                     alone > panel.liars and refusing > self.spare + panel.liars, following > panel.liars)


def _between(heir: Footing | None, parent: Footing | None) -> Bounds | None:
    if not (heir and parent and heir.time and parent.time and heir.datum.parent == parent.datum.group):
        return None
    hull = Bounds(min(heir.time.earliest, parent.time.earliest), max(heir.time.latest, parent.time.latest))
    return hull if (lease := heir.lease()) and lease.after_parent else None


def _both(a: Bounds, b: Bounds) -> Bounds:
    shared = Bounds(max(a.earliest, b.earliest), min(a.latest, b.latest)).unless_reversed()
    return shared or Bounds(min(a.earliest, b.earliest), max(a.latest, b.latest))


class Evidence:
    """The opened parts of one stamp."""

    def __init__(self, parts: list[bytes], issuer: Start, roster: Roster, version: int) -> None:
        self.parts = dict(Opener(part, roster, version).open() for part in parts)
        require(len(self.parts) == len(parts), "two parts are of one kind")
        for bearing, datum in ((GROUP_BEARING, GROUP_DATUM), (OTHER_BEARING, OTHER_DATUM)):
            require(bearing not in self.parts or datum in self.parts, "a bearing has no datum")
        self.issuer, self.terms = issuer, roster.terms
        self.notice = LONG_NOTICE if roster.frames_per_ks < 1000 else USUAL_NOTICE
        self.fixed = roster.device(issuer.device, version).fixed

    def _rulers(self, bearing: Bearing, of_true_time: bool, reading: int) -> dict[int, tuple[Bounds, int]]:
        free = freedom(self.terms, self.fixed, of_true_time)
        rulers = {}
        for ruler, bounds in bearing.bounds.items():
            baseline = bearing.baselines.get(ruler)
            rulers[ruler] = (free.across(Sample(bearing.at, bounds), baseline, reading, reading + self.terms.tick_ns),
                             reading - (baseline.x if baseline else bearing.at))
        return rulers

    def _own_ruler(self, datum: Datum, bearing: Bearing) -> int | None:
        if bearing.shift is None:
            return datum.members.index(self.issuer) if self.issuer in datum.members and not datum.is_fork else None
        devices = [member.device for member in datum.members]
        require(datum.is_fork and self.issuer.device in devices,
                "a bearing has a shift, but no member of a fork made it")
        return devices.index(self.issuer.device)

    def _footing(self, datum_kind: int, bearing_kind: int, reading: int) -> Footing | None:
        datum, bearing = self.parts.get(datum_kind), self.parts.get(bearing_kind)
        if not isinstance(datum, Datum) or not isinstance(bearing, Bearing):
            return None
        rulers = self._rulers(bearing, False, reading)
        if (own := self._own_ruler(datum, bearing)) is not None:
            ruler = reading + (bearing.shift or 0)
            rulers[own] = (Bounds(ruler, ruler + self.terms.tick_ns), 0)
        return Footing(datum, rulers, bearing.backed, self.terms.tolerated_faults, self.notice)

    def _truth(self, reading: int) -> Bounds | None:
        bearing = self.parts.get(TRUE_BEARING)
        found = self._rulers(bearing, True, reading).get(0) if isinstance(bearing, Bearing) else None
        return found[0].unless_reversed() if found else None

    def _time_line(self, leases: list[Lease], reading: int) -> Bounds:
        lines = [lease.time_line for lease in leases]
        if isinstance(mark := self.parts.get(MARK), Sample) and not any(lease.exact for lease in leases):
            rate, step, tick = 481_000 + self.terms.offset_ppb, reading - mark.x, self.terms.tick_ns
            lines.append(Bounds(mark.bounds.earliest + step - tick - drift(step - tick, rate),
                                mark.bounds.latest + step + tick + drift(step + tick, rate)))
        if not lines:
            raise Refused("the evidence gives no mine-wide interval")
        return reduce(_both, lines)

    def answer(self, reading: int, time: int | None) -> Answer:
        truth = self._truth(reading)
        own = self._footing(GROUP_DATUM, GROUP_BEARING, reading)
        other = self._footing(OTHER_DATUM, OTHER_BEARING, reading)
        group, group_time = (own.datum.group, own.time) if own and own.time else (0, None)
        if time is None:
            return Answer(UNSYNCHRONIZED, None, None, False, group, group_time, truth)
        leases = [lease for footing in (own, other) if footing and (lease := footing.lease())]
        low, high = time_line = self._time_line(leases, reading)
        if (between := _between(own, other) or _between(other, own)) and not any(lease.exact for lease in leases):
            low, high = _both(time_line, between)
        true_earliest, true_latest = truth or (-inf, inf)
        nobody_anchored = any(lease.nobody_anchored for lease in leases)
        earliest, latest = min(low, time), max(high, time)
        if not nobody_anchored:
            earliest = int(min(earliest, max(low - ANCHOR_TOLERANCE, true_earliest)))
            latest = int(max(latest, min(high + ANCHOR_TOLERANCE, true_latest)))
        anchored = (any(lease.admits_anchor for lease in leases) and not nobody_anchored
                    and true_latest <= low + ANCHOR_TOLERANCE and true_earliest >= high - ANCHOR_TOLERANCE)
        return Answer(SYNCHRONIZED if leases else HOLDOVER, time, Bounds(earliest, latest), anchored,
                      group, group_time, truth)

    def claims(self, reading: int) -> Iterable[tuple[int, Scales]]:
        """This version holds nobody's signed claim."""
        return ()


def open_evidence(parts: list[bytes], issuer: Start, roster: Roster, version: int) -> Evidence | FirstEvidence:
    if any(part[:1] < bytes([GROUP_DATUM]) for part in parts):
        return FirstEvidence(parts, issuer, roster, version)
    return Evidence(parts, issuer, roster, version)
