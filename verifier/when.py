"""An instant or a span on each timescale that it is known on. Two are compared only on a scale that they share."""

import bisect
from collections import defaultdict
from collections.abc import Iterable

from .carry import drift
from .trails import Moment
from .wire import MAX_COUNTER, SECOND, Bounds

MESH, TRUE, GROUP = range(3)
Timescale = tuple[int, int, bytes]
"""Its kind, the number of mesh time's era, and that era's name or the group's. The lowest is preferred."""
When = dict[Timescale, Bounds]
POINT_GAP, GROUP_REACH, MILESTONE_GAP = 60 * SECOND, 300 * SECOND, 3600 * SECOND
SCALE_PPB = 1_000_000
RANGE = Bounds(-2**58, 17 * 2**58)


def overlap(one: Bounds, other: Bounds) -> bool:
    return one.earliest <= other.latest and other.earliest <= one.latest


def hull(one: Bounds, other: Bounds) -> Bounds:
    return Bounds(min(one.earliest, other.earliest), max(one.latest, other.latest))


def in_range(bounds: Bounds) -> bool:
    return RANGE.earliest <= bounds.earliest <= bounds.latest <= RANGE.latest


def bounded(reading: int) -> int:
    return min(max(reading, -MAX_COUNTER), MAX_COUNTER)


def when_of(moment: Moment) -> When:
    group = (moment.group if moment.group >> 64 else moment.group << 64).to_bytes(16, "big")
    mesh, of_group, truth = moment.scales
    scales = {(MESH, *moment.era): mesh, (TRUE, 0, b""): truth, (GROUP, 0, group): of_group}
    return {scale: bounds for scale, bounds in scales.items() if bounds and in_range(bounds)}


def joined(*whens: When) -> When:
    """On every scale that any has."""
    found: When = {}
    for scale, bounds in (each for when in whens for each in when.items()):
        found[scale] = hull(found.get(scale, bounds), bounds)
    return found


def is_dated(when: When) -> bool:
    return any(kind != GROUP for kind, _, _ in when)


def era_of(when: When) -> int | None:
    return min((era for kind, era, _ in when if kind == MESH), default=None)


def meet(first: When, second: When, before: int, after: int) -> bool | None:
    """Whether the first is within so long before and after the second. None if they share no scale."""
    if not (shared := first.keys() & second.keys()):
        return None
    one, other = first[min(shared)], second[min(shared)]
    return overlap(one, Bounds(other.earliest - before, other.latest + after))


def _carried(at: int, bounds: Bounds, reading: int) -> Bounds:
    step = reading - at
    return Bounds(bounds.earliest + step - drift(step, SCALE_PPB), bounds.latest + step + drift(step, SCALE_PPB))


def _narrowed(known: Bounds, more: Bounds) -> Bounds | None:
    return Bounds(max(known.earliest, more.earliest), min(known.latest, more.latest)).unless_reversed()


class Course:
    """What one start said of the time, by which its other readings are dated roughly."""

    def __init__(self) -> None:
        self.extent: Bounds | None = None
        self._readings: dict[Timescale, list[int]] = defaultdict(list)
        self._points: dict[tuple[Timescale, int], Bounds] = {}

    def add(self, reading: int, when: When, exact: bool = False) -> None:
        """Keeps about one answer a minute of each scale, unless it is exact."""
        reading = bounded(reading)
        self.extent = hull(self.extent or Bounds(reading, reading), Bounds(reading, reading))
        for scale, bounds in when.items():
            readings = self._readings[scale]
            near = bisect.bisect_right(readings, reading - POINT_GAP)
            if exact or near == len(readings) or readings[near] > reading:
                if (scale, reading) not in self._points:
                    bisect.insort(readings, reading)
                self._points[scale, reading] = bounds

    def add_milestones(self, answers: Iterable[Moment]) -> None:
        """Of one log's answers: one an hour, and those on either side of a jump or a change of scales."""
        kept: list[tuple[int, When]] = []
        needs_last = True
        for answer in answers:
            reading, when = answer.counter, when_of(answer)
            last, then = kept[-1] if kept else (0, {})
            goes_on = bool(kept) and then.keys() == when.keys() and all(
                abs(sum(when[scale]) // 2 - sum(then[scale]) // 2 - (reading - last)) < SECOND for scale in when)
            if goes_on and len(kept) > 1 and kept[-2][0] < reading < last:
                continue
            follows = goes_on and reading >= last
            if follows and not needs_last:
                kept.pop()
            needs_last = not follows or reading - kept[-1][0] >= MILESTONE_GAP
            kept.append((reading, when))
        for reading, when in kept:
            self.add(reading, when, exact=True)

    def _at(self, scale: Timescale, reading: int) -> Bounds:
        """If the points on either side disagree, the counter jumped, and either may be the right one."""
        readings = self._readings[scale]
        following = bisect.bisect_left(readings, reading)
        after = readings[min(following, len(readings) - 1)]
        back = _carried(after, self._points[scale, after], reading)
        if following in (0, len(readings)) or after == reading:
            return back
        before = readings[following - 1]
        on = _carried(before, self._points[scale, before], reading)
        between = Bounds(self._points[scale, before].earliest, self._points[scale, after].latest)
        return _narrowed(on, back) or _narrowed(hull(on, back), between) or hull(on, back)

    def over(self, first: int, last: int) -> When:
        """On each scale that it ever had, but for groups that it was not in at about that time."""
        span = Bounds(bounded(first), bounded(last))
        return {scale: hull(self._at(scale, span.earliest), self._at(scale, span.latest))
                for scale, readings in self._readings.items()
                if scale[0] != GROUP or overlap(Bounds(readings[0] - GROUP_REACH, readings[-1] + GROUP_REACH), span)}
