"""Finds where a counter may carry time: "When a counter carries time" in docs/formats-inquiry.md."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from .answer import SYNCHRONIZED
from .carry import drift, widening_ppb
from .entry import Stamp
from .notes import moment_of
from .roster import Terms
from .trails import ROUND, Moment, Sighting
from .when import GROUP, MESH, overlap, when_of
from .wire import MAX_COUNTER, SECOND, Bounds

LONGEST_UNSEEN, LONGEST_UNTRAILED = 60 * SECOND, ROUND + 3 * SECOND
LINKS_FORM, SIGHTING_GAP, USUAL_SLIP = 10 * SECOND, 5 * SECOND, 1_000_000
BROKEN, UNWATCHED, TIMELESS, WATCHED = range(4)


class _Seen(NamedTuple):
    at: int
    kind: int
    synchronized: bool
    group: int
    bounds: dict[int, Bounds]
    """By the kind of scale."""


def _growth(start: _Seen, end: _Seen, scale: int) -> int:
    was, now = ((each.bounds[scale].latest - each.bounds[scale].earliest + 1) // 2 for each in (start, end))
    return now - was


def _has_jumped(start: _Seen, end: _Seen, terms: Terms) -> bool:
    step = end.at - start.at
    slack = drift(step, widening_ppb(terms)) + 2 * terms.tick_ns
    return any(not overlap(end.bounds[scale], Bounds(was.earliest + step - slack, was.latest + step + slack))
               for scale, was in start.bounds.items()
               if scale in end.bounds and (scale != GROUP or start.group == end.group))


def _may_have_slipped(start: _Seen, end: _Seen, terms: Terms) -> bool:
    allowed = drift(end.at - start.at, widening_ppb(terms)) + USUAL_SLIP
    shared = sorted(start.bounds.keys() & end.bounds.keys())
    lease_ended = start.synchronized and not end.synchronized and MESH in shared and GROUP in shared
    if (lease_ended
            and all(each.bounds[GROUP].latest - each.bounds[GROUP].earliest < USUAL_SLIP for each in (start, end))
            and _growth(start, end, MESH) <= allowed + drift(LONGEST_UNSEEN, widening_ppb(terms))):
        return False
    return bool(shared) and all(_growth(start, end, scale) > allowed
                                for scale in (shared if end.synchronized else shared[:1]))


class Stretches:
    """Of one start."""

    def __init__(self, trails: Iterable[Sighting], stamps: Iterable[Stamp], inherited: Iterable[Sighting],
                 is_accused: Callable[[Moment], bool], linked: int, terms: Terms) -> None:
        """`inherited` are its trails that a later start signed. By the reading `linked`, a neighbour had a link."""
        self.unbroken: list[Bounds] = []
        self._rewound: list[Bounds] = []
        self._is_accused, self._terms = is_accused, terms
        self._seen: tuple[list[_Seen], list[_Seen]] = [], []
        self._newest: list[int | None] = [None, None]
        for each in trails:
            self._take(0, each.moment, each.synchronized, WATCHED if each.links else UNWATCHED, may_rewind=True)
        for stamp in stamps:
            moment = moment_of(stamp, stamp.answer)
            if abs(stamp.counter) <= MAX_COUNTER and (when_of(moment) or not stamp.before_history):
                self._take(1, moment, stamp.answer.status == SYNCHRONIZED,
                           BROKEN if stamp.own_clock_fault else WATCHED if when_of(moment) else TIMELESS,
                           may_rewind=stamp.own_clock_fault)
        for each in inherited:
            if (last := self._newest[0]) is None or each.moment.counter > last:
                self._take(0, each.moment, each.synchronized, WATCHED if each.links else UNWATCHED, may_rewind=True)
        self._follow(linked)

    def _take(self, log: int, moment: Moment, synchronized: bool, kind: int, may_rewind: bool) -> None:
        at, newest, seen = moment.counter, self._newest[log], self._seen[log]
        if newest is not None and at < newest and may_rewind:
            self._rewound.append(Bounds(at - LONGEST_UNSEEN, newest + LONGEST_UNSEEN))
        self._newest[log] = at if newest is None or may_rewind else max(newest, at)
        new = _Seen(at, BROKEN if self._is_accused(moment) else kind, synchronized, moment.group,
                    {scale[0]: bounds for scale, bounds in when_of(moment).items()})
        # Of a quick run of like sightings, one every few seconds and the last are enough.
        if (len(seen) > 1 and seen[-2].kind == seen[-1].kind == new.kind
                and at - SIGHTING_GAP < seen[-2].at <= seen[-1].at <= at):
            seen.pop()
        seen.append(new)

    def _joins(self, start: _Seen, end: _Seen) -> bool:
        last_trail = self._newest[0]
        owes_trails = (last_trail is not None and end.at <= last_trail and start.group == end.group
                       and GROUP in start.bounds and GROUP in end.bounds)
        return (end.at - start.at <= (LONGEST_UNTRAILED if owes_trails else LONGEST_UNSEEN)
                and not _has_jumped(start, end, self._terms) and not _may_have_slipped(start, end, self._terms))

    def _follow(self, linked: int) -> None:
        every = sorted([*self._seen[0], *self._seen[1]], key=lambda each: (each.at, each.kind))
        last, starting, had_time = None, True, False
        alone_until = every[0].at if every else 0
        for seen in every:
            kind = BROKEN if any(first <= seen.at <= end for first, end in self._rewound) else seen.kind
            if kind == UNWATCHED and seen.at - every[0].at > LINKS_FORM:
                alone_until = seen.at
            if kind == TIMELESS and not had_time or kind == UNWATCHED and starting:
                continue
            if kind == WATCHED and last and self._joins(last, seen):
                self.unbroken[-1] = self.unbroken[-1]._replace(latest=seen.at)
            elif kind == WATCHED:
                since = min(seen.at, max(alone_until, linked, seen.at - LONGEST_UNSEEN))
                self.unbroken.append(Bounds(since if starting else seen.at, seen.at))
            last, starting, had_time = seen if kind == WATCHED else None, False, had_time or MESH in seen.bounds

    def around(self, reading: int) -> Bounds | None:
        found = next((each for each in self.unbroken if reading <= each.latest), None)
        return found if found and found.earliest <= reading else None
