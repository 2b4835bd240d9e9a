"""One clock for both sides of a split: "Hindsight time" in docs/formats-inquiry.md."""

import bisect
from collections import defaultdict
from collections.abc import Callable
from functools import cache
from hashlib import sha256
from typing import NamedTuple

from .carry import TIMELINE_PPB, Freedom, Sample, across_ties, drift, freedom, freedom_between, stretched, widening_ppb
from .roster import Terms
from .trails import Moment
from .wire import SECOND, Bounds

NEAREST_TIES = 3


class Knot(NamedTuple):
    """The instant at which a group's time was this."""

    group: int
    """All 128 bits."""
    time: int

    def reading_by(self, moment: Moment, terms: Terms) -> Bounds | None:
        then, group = moment.scales[1], moment.group if moment.group >> 64 else moment.group << 64
        if not then or group != self.group or max(self.time - then.earliest, then.latest - self.time) > SECOND:
            return None
        least, most = stretched(self.time - then.latest, self.time - then.earliest, widening_ppb(terms))
        return Bounds(moment.counter + least, moment.counter + most + terms.tick_ns)


class Passage(NamedTuple):
    """One unbroken stretch of a counter, at the knots."""

    knots: list[Knot]
    slacks: list[int]
    """From each knot to the next."""
    readings: list[Bounds | None]
    slack: int
    excess: int
    device: int
    moves: bool
    voters: list[int]
    faulty: int


class Hindsight(NamedTuple):
    width: int
    name: int
    bounds: Bounds


def _widened(bounds: Bounds, by: int) -> Bounds:
    return Bounds(bounds.earliest - by, bounds.latest + by)


def _doubt(reading: Bounds, ppb: int) -> int:
    """What is lost by taking its middle for it."""
    half = (reading.latest - reading.earliest + 1) // 2
    return half + drift(half, ppb)


class Clock:
    """Hindsight time against one counter."""

    def __init__(self, own: Passage, others: list[Passage], terms: Terms) -> None:
        self._own, self._terms = own, terms
        self._voters = [each for each in others
                        if each.device in own.voters and (each.knots, each.voters) == (own.knots, own.voters)]
        named = b"".join(group.to_bytes(16, "big") + time.to_bytes(8, "big") for group, time in own.knots)
        self._name = int.from_bytes(sha256(named).digest()[:16], "big")
        self._borne_out = next((knot for knot in range(len(own.knots)) if not self._is_borne_out(knot)), len(own.knots))
        self._reading: Callable[[int], Bounds | None] = cache(self._find_reading)

    def _keeps_pace(self, voter: Passage, knot: int) -> bool:
        start, end = voter.readings[knot - 1:knot + 1]
        span = voter.knots[knot].time - voter.knots[knot - 1].time
        spare = TIMELINE_PPB - self._terms.offset_ppb - voter.excess - 2000
        return bool(start and end and spare > 0
                    and max(end.latest - start.earliest - span, span - end.earliest + start.latest)
                    <= drift(span, spare) - voter.slacks[knot - 1])

    def _is_borne_out(self, knot: int) -> bool:
        own = self._own
        return (2 * len({each.device for each in self._voters if each.readings[knot]}) > len(own.voters)
                and (knot == 0 or own.knots[knot].group == own.knots[knot - 1].group
                     or len({each.device for each in self._voters if self._keeps_pace(each, knot)}) > own.faulty))

    def _through(self, voter: Passage, knot: int) -> Bounds | None:
        own, wanted = self._own, voter.readings[knot]
        free = freedom_between(self._terms, own.moves, False)
        free = free._replace(slope=free.slope + 2 * (own.excess + voter.excess))
        ties = {each: Sample(sum(theirs) // 2, _widened(ours, _doubt(theirs, free.slope) + own.slack + voter.slack))
                for each, (ours, theirs) in enumerate(zip(own.readings, voter.readings)) if ours and theirs}
        if not (wanted and ties):
            return None
        before = bisect.bisect_left(list(ties), knot)
        nearest = list(ties.values())[max(before - NEAREST_TIES, 0):before + NEAREST_TIES]
        found = across_ties(nearest, sum(wanted) // 2, free).unless_reversed()
        return found and _widened(found, _doubt(wanted, free.slope))

    def _find_reading(self, knot: int) -> Bounds | None:
        """By its own trail, or else each edge is no tighter than some sound voter's."""
        if passed := self._own.readings[knot]:
            return _widened(passed, self._own.slack)
        words = defaultdict(list)
        for voter in self._voters:
            if word := self._through(voter, knot):
                words[voter.device].append(word)
        if len(words) <= (faulty := self._own.faulty):
            return None
        return Bounds(sorted(max(each.earliest for each in own) for own in words.values())[-1 - faulty],
                      sorted(min(each.latest for each in own) for own in words.values())[faulty]).unless_reversed()

    def _ends(self, leg: int) -> tuple[Bounds | None, Bounds | None]:
        start, end = self._own.readings[leg:leg + 2]
        if start and end:
            return _widened(start, self._own.slacks[leg]), _widened(end, self._own.slacks[leg])
        return self._reading(leg), self._reading(leg + 1)

    def at(self, reading: int) -> Hindsight | None:
        terms = self._terms._replace(offset_ppb=self._terms.offset_ppb + self._own.excess)
        free = Freedom(widening_ppb(terms), *freedom(terms, not self._own.moves, True)[1:])
        for leg in range(self._borne_out - 1):
            start, end = self._ends(leg)
            if not (start and end and sum(start) // 2 <= reading < sum(end) // 2):
                continue
            doubts = _doubt(start, free.slope), _doubt(end, free.slope)
            ends = [Sample(sum(each) // 2, Bounds(knot.time - doubt, knot.time + doubt))
                    for each, knot, doubt in zip((start, end), self._own.knots[leg:], doubts)]
            if not (found := across_ties(ends, reading, free).unless_reversed()):
                return None
            bounds = _widened(found, 2 * terms.tick_ns + drift(max(doubts), 3 * TIMELINE_PPB))
            return Hindsight(bounds.latest - bounds.earliest, self._name, bounds)
        return None
