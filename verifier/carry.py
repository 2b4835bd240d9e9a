"""Carries a bound on one clock from one reading of another to the next: "Freedom", "project" and "towards"."""

import bisect
from typing import NamedTuple

from .roster import Terms
from .wire import SECOND, Bounds

LOWER, UPPER = -1, 1
SHOCK_GAP = 59 * SECOND
ONE_SHOCK_EACH = 59_950_000_000
LONGEST = 10**14
TIMELINE_PPB = 480_000


class Point(NamedTuple):
    x: int
    y: int


class Sample(NamedTuple):
    x: int
    bounds: Bounds

    def edge(self, side: int) -> Point:
        return Point(self.x, self.bounds.earliest if side == LOWER else self.bounds.latest)


def up(a: int, b: int) -> int:
    return -(-a // b)


def outward(side: int, a: int, b: int) -> int:
    return a // b if side == LOWER else up(a, b)


def drift(span: int, ppb: int) -> int:
    return up(abs(span) * ppb, SECOND)


def stretched(least: int, most: int, ppb: int) -> Bounds:
    return Bounds(least - drift(least, ppb), most + drift(most, ppb))


def tightest_first(side: int, edges: list[int]) -> list[int]:
    return sorted(edges, reverse=side == LOWER)


class Freedom(NamedTuple):
    slope: int
    shock: int
    wander: int

    def project(self, side: int, near: Point, far: Point | None, x: int) -> int:
        step = x - near.x
        level = near.y + step
        crude = level + side * drift(step, self.slope)
        if far is None:
            return crude
        run = far.x - near.x
        rise = far.y - near.y - run
        reach, base, between = abs(step), abs(run), (step < 0) == (run < 0)
        if base == 0 or max(base, reach) > LONGEST or abs(rise) > base or between and reach > base:
            return crude
        if between:
            rest = base - reach
            shock, along = up(self.shocks(reach, rest) * rest, base), rise * reach
        else:
            rest = base + reach
            shock, along = self.shocks(reach, base), -rise * reach
        bend = shock + up(self.wander * rest, 2 * SECOND)
        refined = level + outward(side, along, base) + side * drift(reach, bend)
        return tightest_first(side, [refined, crude])[0]

    def shocks(self, *gaps: int) -> int:
        return self.shock + up(self.shock * sum(gap for gap in gaps if gap > SHOCK_GAP), 2 * SHOCK_GAP)

    def towards(self, side: int, near: Point, sample: Sample | None, x: int) -> int:
        far = None
        if sample is not None and sample.x != near.x:
            if x == near.x or (x < near.x) != (sample.x < near.x):
                far = sample.edge(-side)
            elif abs(x - near.x) <= abs(sample.x - near.x):
                far = sample.edge(side)
        return self.project(side, near, far, x)

    def across(self, known: Sample, baseline: Sample | None, first: int, last: int) -> Bounds:
        """Bounds that hold from the reading `first` to the reading `last`. They may come out reversed."""
        def edge(side: int, x: int) -> int:
            if baseline and x < baseline.x < known.x:
                return self.towards(side, baseline.edge(side), known, x)
            return self.towards(side, known.edge(side), baseline, x)

        return Bounds(edge(LOWER, first), edge(UPPER, last))


def freedom(terms: Terms, issuer_is_fixed: bool, against_true_time: bool) -> Freedom:
    wander = terms.wander_ppb_s if issuer_is_fixed else terms.vehicle_wander_ppb_s
    rates = (terms.offset_ppb, terms.shock_ppb, wander)
    if not against_true_time:
        rates = (2 * terms.offset_ppb, 2 * terms.shock_ppb, wander + terms.wander_ppb_s)
    return Freedom(*(rate + up(rate, 1000) for rate in rates))


def freedom_between(terms: Terms, one_moves: bool, other_moves: bool) -> Freedom:
    wander = sum(terms.vehicle_wander_ppb_s if moves else terms.wander_ppb_s for moves in (one_moves, other_moves))
    return freedom(terms, True, False)._replace(wander=wander + up(wander, 1000))


def widening_ppb(terms: Terms) -> int:
    """The most that mesh time can gain on a sound counter, or lose."""
    return TIMELINE_PPB + terms.offset_ppb + 1000


def _by_four(side: int, ties: list[Sample], x: int, free: Freedom) -> list[int]:
    excess = max(ties[3].x - ties[0].x - ONE_SHOCK_EACH, 0)
    if excess > min(ties[1].x - ties[0].x, ties[3].x - ties[2].x, ONE_SHOCK_EACH):
        return []
    slack = drift(excess, free.shock)
    first, last = (Sample(at, Bounds(least - slack, most + slack)) for at, (least, most) in (ties[0], ties[3]))
    return tightest_first(side, [free._replace(shock=0).towards(side, near.edge(side), far, x)
                                 for near, far in ((ties[1], ties[2]), (ties[1], first), (ties[2], last))])[-1:]


def _edge_at(side: int, ties: list[Sample], x: int, free: Freedom) -> int:
    edges = [free.towards(side, near.edge(side), far, x) for near in ties for far in ties]
    after = bisect.bisect_right([tie.x for tie in ties], x)
    if 2 <= after <= len(ties) - 2:
        edges += _by_four(side, ties[after - 2:after + 2], x, free)
    return tightest_first(side, edges)[0]


def across_ties(ties: list[Sample], x: int, free: Freedom) -> Bounds:
    """They are in order. The bounds may come out reversed."""
    return Bounds(_edge_at(LOWER, ties, x, free), _edge_at(UPPER, ties, x, free))
