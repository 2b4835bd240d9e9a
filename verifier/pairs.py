"""Bounds the gap between two devices' stamps by the trails that tie their counters: docs/formats-inquiry.md."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cache, lru_cache
from typing import NamedTuple

from .carry import TIMELINE_PPB, Sample, across_ties, freedom, freedom_between, stretched, up
from .entry import Entry
from .events import Event
from .link_survey import LinkSurvey, link_of
from .order import CANNOT_TELL, COUNTER_MEMORY, Comparison, between, compare
from .record import survey_for
from .roster import VEHICLE, Roster
from .survey import Survey
from .trails import DENSE_ROUND, ROUND, Logged, Moment, Tag, logged_in, tag_of
from .wire import MAX_COUNTER, SECOND, Bounds, Start

FURTHEST_TIE = 58 * SECOND
Round = tuple[int, bool]
"""Its time, and whether its trails are dense."""
Tie = tuple[Sample, int]
"""With its hops, or 0 if it is by the two trails' intervals."""


class Tied(NamedTuple):
    gap: Bounds
    basis: str
    on_both_sides: bool


def _width(bounds: Bounds) -> int:
    return bounds.latest - bounds.earliest


def _trail_time(event: Event) -> int | None:
    when, stamp = event.answer.group_interval or event.answer.rough, event.stamp
    carries = not (event.doubt or event.rewound or stamp.own_clock_fault or stamp.earlier_capture)
    return sum(when) // 2 if when and carries and abs(stamp.counter) <= MAX_COUNTER else None


def _is_unbroken(event: Event, first: int, last: int) -> bool:
    stretch, slack = event.unbroken, SECOND // 10
    return bool(stretch and stretch.earliest - slack <= first and last <= stretch.latest + slack)


def _surround(readings: list[int], event: Event) -> bool:
    first, last = min(readings), max(readings)
    return last - first < 2 * DENSE_ROUND and first - DENSE_ROUND <= event.stamp.counter <= last + DENSE_ROUND


def _possible(trails: list[Logged], entry: Entry, roster: Roster, needs_survey: bool) -> list[Logged]:
    """Without the links that the entry's survey, or else the newest, does not allow. A vehicle is in no survey."""
    device, then = entry.issuer.device, survey_for(entry, roster)
    newest = Survey(roster, roster, roster.version)

    def may_be_made_up(other: int) -> bool:
        survey = then if then.links(device) and then.links(other) else newest
        placed = all(survey.links(each) or each < len(roster.devices) and roster.devices[each].flags & VEHICLE
                     for each in (device, other))
        return survey.are_apart(device, other) or needs_survey and roster.terms.tolerated_faults > 0 and not placed

    apart = set(filter(may_be_made_up, {other for trail in trails for other, _ in trail.links}))
    return [trail._replace(links={tag: link for tag, link in trail.links.items() if tag[0] not in apart})
            for trail in trails]


class Pairs:
    """Compares events as tightly as the trails in some soundly signed entries prove."""

    def __init__(self, roster: Roster, entries: Iterable[Entry] = (), version: int = 6) -> None:
        """By the rules of that version of a bundle."""
        self._roster, self._terms = roster, roster.terms
        self._trails: dict[Round, dict[Tag, Logged]] = defaultdict(dict)
        disputed = set()
        for entry in entries:
            logged = logged_in(entry, freedom(self._terms, True, False).slope)
            for trail in logged if version < 5 else _possible(logged, entry, roster, version > 5):
                name = trail.time, trail.moment is None
                if self._trails[name].setdefault(trail.tag, trail) != trail:
                    disputed.add((name, trail.tag))
        for name, tag in disputed:
            del self._trails[name][tag]
        self._survey: Callable[[Round], LinkSurvey] = lru_cache(64)(lambda name: LinkSurvey(
            self._trails[name], freedom(self._terms, True, False).slope, self._terms.tolerated_faults))
        self._by_links = cache(self._find_links)

    def _moves(self, start: Start) -> bool:
        return bool(self._roster.devices[start.device].flags & VEHICLE)

    def _trail(self, start: Start, name: Round) -> Logged | None:
        trail = self._trails[name].get(tag_of(start))
        return trail if trail and trail.start == start else None

    def _find_links(self, ruler: Start, target: Start, name: Round) -> Tie | None:
        trail = self._trail(target, name)
        return self._survey(name).tie(tag_of(ruler), trail, self._moves(ruler), self._moves(target)) if trail else None

    def _borne_out(self, trail: Logged, own: Moment, name: Round) -> Moment:
        """Each edge is the looser of the device's own and the best that a neighbour logged for it."""
        if self._moves(trail.start) or not self._terms.tolerated_faults:
            return own
        ppb, ticks = freedom(self._terms, True, False).slope + 2 * TIMELINE_PPB, 2 * self._terms.tick_ns
        accounts = [(other.moment, stretched(trail.counter - then.latest, trail.counter - then.earliest, ppb))
                    for other in map(self._trails[name].get, trail.links)
                    if other and other.moment and (then := link_of(other, trail))]

        def scale(index: int, is_alike: Callable[[Moment], bool]) -> Bounds | None:
            here = [Bounds(said.earliest + later.earliest - ticks, said.latest + later.latest + ticks)
                    for theirs, later in accounts if is_alike(theirs) and (said := theirs.scales[index])]
            if not (here and (stated := own.scales[index])):
                return None
            return Bounds(min(stated.earliest, max(each.earliest for each in here)),
                          max(stated.latest, min(each.latest for each in here)))

        return own._replace(scales=(scale(0, lambda theirs: theirs.era == own.era),
                                    scale(1, lambda theirs: (theirs.era, theirs.group) == (own.era, own.group)),
                                    scale(2, lambda _: True)))

    def _by_intervals(self, ruler: Start, target: Start, name: Round) -> Tie | None:
        start, end = self._trail(ruler, name), self._trail(target, name)
        if not (start and end and start.moment and end.moment):
            return None
        apart = between(self._borne_out(start, start.moment, name), self._borne_out(end, end.moment, name))
        if not apart or max(-apart.earliest, apart.latest) > SECOND:
            return None
        (least, most), ticks = stretched(*apart, freedom(self._terms, True, True).slope), 2 * self._terms.tick_ns
        return Sample(end.counter, Bounds(start.counter + least - ticks, start.counter + most + ticks)), 0

    def _ties(self, ruler: Event, target: Event) -> list[Tie]:
        time, starts = _trail_time(target) or 0, (ruler.issuer, target.issuer)
        ties = [tie for step in (0, 1)
                if (tie := self._by_links(*starts, ((time // DENSE_ROUND + step) * DENSE_ROUND, True)))]
        if (len(ties) == 2 and ties[0][0].x < ties[1][0].x and _surround([each.x for each, _ in ties], target)
                and _surround([edge for each, _ in ties for edge in each.bounds], ruler)):
            return ties
        for at in range(up(time - FURTHEST_TIE, ROUND) * ROUND, time + FURTHEST_TIE + 1, ROUND):
            linked = self._by_links(*starts, (at, False)) if abs(at - time) <= 2 * ROUND else None
            found = [each for each in (linked, self._by_intervals(*starts, (at, False))) if each]
            ties += sorted(found, key=lambda each: _width(each[0].bounds))[:1]
        return sorted(((each, hops) for each, hops in ties
                       if _is_unbroken(target, each.x, each.x) and _is_unbroken(ruler, *each.bounds)),
                      key=lambda each: each[0].x)

    def _gap(self, ruler: Event, target: Event) -> Tied | None:
        if not (ties := self._ties(ruler, target)):
            return None
        terms, samples, reading = self._terms, [each for each, _ in ties], target.stamp.counter
        free = freedom_between(terms, self._moves(ruler.issuer), self._moves(target.issuer))
        least, most = (edge - ruler.stamp.counter for edge in across_ties(samples, reading, free))
        gap = stretched(least - 2 * terms.tick_ns, most + 2 * terms.tick_ns, freedom(terms, True, True).slope)
        if least > most or max(-gap.earliest, gap.latest) > COUNTER_MEMORY:
            return None
        return Tied(gap, "links" if any(hops for _, hops in ties) else "trails",
                    samples[0].x <= reading <= samples[-1].x)

    def _tied(self, first: Event, second: Event) -> Tied | None:
        start, end = _trail_time(first), _trail_time(second)
        if (not self._trails or start is None or end is None or first.issuer.device == second.issuer.device
                or abs(end - start) > COUNTER_MEMORY):
            return None

        def by(first_rules: bool) -> Tied | None:
            if first_rules:
                return self._gap(first, second)
            back = self._gap(second, first)
            return back and back._replace(gap=Bounds(-back.gap.latest, -back.gap.earliest))

        found = by(first.issuer.device < second.issuer.device)
        other = None if found and found.on_both_sides else by(first.issuer.device > second.issuer.device)
        return other if other and (not found or _width(other.gap) < _width(found.gap)) else found

    def compare(self, first: Event, second: Event) -> Comparison:
        tied = self._tied(first, second)
        return compare(first, second, self._terms, (tied.gap, tied.basis) if tied else None)

    def order(self, first: Event, second: Event) -> str:
        """The same order, but it goes by no trail where the stamps themselves prove one."""
        plain = compare(first, second, self._terms).order
        return self.compare(first, second).order if plain == CANNOT_TELL else plain
