"""Surveys one device's counter by the links that others logged at one instant: "A tie" in formats-inquiry.md."""

from collections import defaultdict
from collections.abc import Callable
from functools import cache
from math import inf

from .carry import LOWER, UPPER, Sample, stretched
from .trails import Logged, Tag
from .wire import SECOND, Bounds

MOST_HOPS, DETOUR, MOST_PASSES = 32, 2, 8
Word = tuple[float, int]
"""An edge, of which less is tighter, and the place of its source."""


def link_of(trail: Logged, other: Logged) -> Bounds | None:
    link = trail.links.get(other.tag)
    return link if link and link.earliest - SECOND <= other.counter <= link.latest + SECOND else None


def _agreed(one: Bounds, other: Bounds) -> Bounds:
    return (Bounds(max(one.earliest, other.earliest), min(one.latest, other.latest)).unless_reversed()
            or Bounds(min(one.earliest, other.earliest), max(one.latest, other.latest)))


def _solve(direct: list[float], steps: list[dict[int, int]], liars: int, vehicle: int | None) -> list[float]:
    """The second-best rule with tips. A vehicle takes the third-best, and no tips."""
    edges: list[float] = [inf] * len(steps)
    tips: list[Word] = [(inf, 0)] * len(steps)
    for _ in range(MOST_PASSES):
        before = edges[:], tips[:]
        for place, own in enumerate(steps):
            words = sorted((edges[source] + step, source) for source, step in own.items() if edges[source] != inf)
            words += [(inf, 0)] * 3
            best, by = words[0]
            edge = min(edges[place], direct[place], words[2 * liars if place == vehicle else liars][0])
            for source, step in own.items() if place != vehicle and best < edge else ():
                if source != by != tips[source][1] and by in steps[source]:
                    edge = min(edge, max(best, tips[source][0] + step))
            edges[place], tips[place] = edge, words[0]
        if before == (edges, tips):
            break
    return edges


class LinkSurvey:
    def __init__(self, trails: dict[Tag, Logged], slope: int, liars: int) -> None:
        self._trails, self._slope, self._liars = trails, slope, liars
        self._named_by: dict[Tag, list[Tag]] = defaultdict(list)
        for tag, trail in trails.items():
            for other in trail.links:
                self._named_by[other].append(tag)
        self._steps: Callable[[Tag, bool], dict[Tag, Bounds]] = cache(self._find_steps)

    def _reversed(self, logger: Logged, other: Logged) -> Bounds | None:
        """The logger's counter when the other's was at its own trail."""
        if not (link := link_of(logger, other)):
            return None
        least, most = stretched(other.counter - link.latest, other.counter - link.earliest, self._slope)
        return Bounds(logger.counter + least, logger.counter + most)

    def _step(self, trail: Logged, other: Logged, link: Bounds) -> Bounds:
        least, most = stretched(link.earliest - other.counter, link.latest - other.counter, self._slope)
        return Bounds(other.counter - trail.counter + least, other.counter - trail.counter + most)

    def _find_steps(self, tag: Tag, trusted: bool) -> dict[Tag, Bounds]:
        """What each link adds to a ruler's lead. Unless the device is trusted, the other end must have logged it."""
        trail, steps = self._trails[tag], {}
        for other in (self._trails[each] for each in trail.links if each in self._trails):
            link, back = link_of(trail, other), self._reversed(other, trail)
            if link and (back or trusted):
                steps[other.tag] = self._step(trail, other, _agreed(link, back or link))
        return steps

    def _by_others(self, trail: Logged) -> dict[Tag, Bounds]:
        """The same, by the other ends' accounts alone."""
        return {tag: self._step(trail, self._trails[tag], back) for tag in self._steps(trail.tag, False)
                if (back := self._reversed(self._trails[tag], trail))}

    def _between(self, ruler: Tag, target: Tag) -> tuple[list[Tag], int]:
        """Those on a way that is at most DETOUR longer than the shortest, and the hops of that."""
        beside = set(ruler in self._trails and self._steps(ruler, True) or self._named_by[ruler])
        ball, frontier, radius, hops = {target: 0}, {target}, 0, MOST_HOPS + 1
        while frontier and radius < hops + DETOUR:
            hops = min(hops, radius + 1) if frontier & beside else hops
            radius += 1
            frontier = {each for tag in frontier for each in self._steps(tag, tag == target) if each not in ball}
            ball |= dict.fromkeys(frontier, radius)
        found: dict[Tag, None] = {}
        away = 1
        while beside and hops <= MOST_HOPS:
            level = sorted(each for each in beside if each != ruler and each not in found
                           and away + ball.get(each, inf) <= hops + DETOUR)
            found |= dict.fromkeys(level)
            beside, away = {each for tag in level for each in self._steps(tag, False)}, away + 1
        return list(found | {target: None}) if found else [], hops

    def _direct(self, ruler: Tag, moves: bool, trail: Logged) -> Bounds | None:
        own = self._trails.get(ruler)
        if own and own.links and trail.tag not in own.links:
            return None
        link = self._reversed(own, trail) if moves and own else trail.links.get(ruler)
        return link and Bounds(link.earliest - trail.counter, link.latest - trail.counter)

    def tie(self, ruler: Tag, target: Logged, ruler_moves: bool, moves: bool) -> tuple[Sample, int] | None:
        """The ruler's counter against the target's, and the hops between them."""
        tags, hops = self._between(ruler, target.tag)
        if not tags:
            return None
        places = {tag: place for place, tag in enumerate([ruler, *tags])}
        end = places[target.tag]
        direct = [Bounds(0, 0), *(self._direct(ruler, ruler_moves, self._trails[tag]) for tag in tags)]

        def edge(side: int) -> float:
            def costs(steps: dict[Tag, Bounds]) -> dict[int, int]:
                return {places[tag]: side * step[side == UPPER] for tag, step in steps.items() if tag in places}

            edges = _solve([side * each[side == UPPER] if each else inf for each in direct],
                           [{}, *(costs(self._steps(tag, tag == target.tag)) for tag in tags)],
                           self._liars, end if moves else None)
            if moves or not self._liars:
                return side * edges[end]
            by_others = [edges[place] + cost for place, cost in costs(self._by_others(target)).items()]
            return side * max(edges[end], min(by_others, default=inf))

        lower, upper = edge(LOWER), edge(UPPER)
        if not -inf < lower <= upper < inf:
            return None
        return Sample(target.counter, Bounds(target.counter + int(lower), target.counter + int(upper))), hops
