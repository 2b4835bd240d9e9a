"""Puts events in the order of a timeline's rows, and works out what each row claims."""

import bisect
import itertools
from typing import NamedTuple

from .events import Event
from .order import AFTER, BEFORE, CANNOT_TELL, witnessed
from .pairs import Pairs
from .row_ends import RowEnds

NEARBY, MOST_STEPS, MOST_RUNS = 64, 256, 16
NEVER = 2**63 - 1


class Run(NamedTuple):
    first: int
    last: int
    exact: bool = True


def _likeliest(event: Event) -> int:
    outer, group = event.answer.rough, event.answer.group_interval
    if not outer:
        return NEVER
    tight = group if group and group.latest - group.earliest < outer.latest - outer.earliest else outer
    tight = event.hindsight.bounds if event.hindsight else tight
    return min(max(sum(tight) // 2, outer.earliest), outer.latest)


def in_order(events: list[Event], pairs: Pairs) -> list[Event]:
    placed = {each.answer.group for each in events if each.answer.group_interval and each.answer.date}
    rows = sorted(events, key=lambda each: (not each.answer.date and each.answer.group not in placed, _likeliest(each),
                                            each.issuer, each.stamp.counter, each.seq, each.index_in_entry))
    for start in range(1, len(rows)):
        for at in range(start, max(0, start - NEARBY), -1):
            if pairs.order(rows[at - 1], rows[at]) != AFTER:
                break
            rows[at - 1], rows[at] = rows[at], rows[at - 1]
    return rows


class Claims:
    """About the rows that are not in doubt, each known by its place among those."""

    def __init__(self, sound: list[Event], pairs: Pairs, ends: RowEnds | None) -> None:
        """With no `ends`, orders are chained through other rows, as up to version 0.7."""
        self._events, self._pairs, self._ends = sound, pairs, ends
        self._reached = list(itertools.accumulate(map(_likeliest, sound), max))
        self._instants: list[Run] = []
        """For each, the run of rows that are stamps of the same reading, and so compare alike."""
        for _, alike in itertools.groupby(sound, lambda each: (each.issuer, each.stamp.counter, each.answer,
                                                               each.stamp.own_clock_fault, each.stamp.may_be_a_retry)):
            count = len(list(alike))
            self._instants += [Run(len(self._instants), len(self._instants) + count - 1)] * count
        self.unordered: list[list[Run]] = []
        """For each, the rows above it that are not shown to have come first."""
        for at in range(len(sound)):
            self.unordered.append(self._unordered_above(at))
        timed = sorted((at for at, event in enumerate(sound) if event.answer.rough),
                       key=lambda at: sound[at].issuer_now)
        counted = sorted(timed, key=lambda at: (sound[at].issuer, sound[at].stamp.counter))
        self.after_own = {at: last for last, at in (*itertools.pairwise(timed), *itertools.pairwise(counted))
                          if sound[last].issuer_now == sound[at].issuer_now and self.before(last, at)}
        """For each, a row of the same device, with a time, that came first."""

    def before(self, first: int, second: int) -> bool:
        return self._pairs.order(self._events[first], self._events[second]) == BEFORE

    def _follows_none(self, at: int) -> bool:
        return self._events[at].stamp.may_be_a_retry

    def _unordered_above(self, at: int) -> list[Run]:
        if self._follows_none(at) and at:
            return [Run(0, at - 1)]
        found: list[Run] = []

        def add(run: Run) -> None:
            joins = bool(found) and found[-1].first == run.last + 1 and found[-1].exact == run.exact
            found.append(Run(run.first, found.pop().last, joins and run.exact)
                         if joins or len(found) >= MOST_RUNS else run)

        def came_first(above: int, first: int) -> bool:
            order = self._pairs.order(self._events[above], self._events[at])
            if order != BEFORE:
                add(Run(first, above, order == CANNOT_TELL))
            return order == BEFORE

        top = 0 if self._events[at].answer.rough else max(0, at - NEARBY)
        met, above = None, at - 1
        while met is None and above >= top:
            first = self._instants[above].first if self._events[at].answer.rough else above
            met, above = above if came_first(above, first) and not self._follows_none(above) else None, first - 1
        rest = list(self.unordered[met]) if met is not None and not self._ends else [Run(0, above)] * (above >= 0)
        for _ in range(MOST_STEPS):
            if not rest:
                break
            block = self._ends.proven_from(rest[0].first, rest[0].last + 1, at) if self._ends else 0
            if not (passed := block or self.before(rest[0].first, at)):
                break
            first = rest[0].first + passed
            rest[:1] = [rest[0]._replace(first=first)] if first <= rest[0].last else []
        steps = MOST_STEPS
        for run in reversed(rest):
            end = run.last + 1
            while end > run.first and steps:
                block = self._ends.proven_until(run.first, end, at) if self._ends else 0
                if not block:
                    came_first(end - 1, end - 1)
                end, steps = end - (block or 1), steps - 1
            if end > run.first:
                add(Run(run.first, end - 1, False))
        return found[::-1]

    def after_all(self, at: int) -> int | None:
        end = self.unordered[at][0].first if self.unordered[at] else at
        return end - 1 if end else None

    def surely_after(self, at: int) -> int | None:
        end = at
        for run in reversed(self.unordered[at]):
            end = run.first if run.last + 1 == end else end
        if end:
            return end - 1
        below = at + 1
        while not self._follows_none(at) and below < len(self._events) and self._events[below].answer.rough:
            if self.before(below, at):
                return below
            below = self._instants[below].last + 1
        return None

    def witnessed_before(self, at: int) -> int | None:
        event = self._events[at]
        if not any(event.witnessed.scales):
            return None
        start = max(at + 1, bisect.bisect_left(self._reached, _likeliest(event) + (event.within or 0)))
        return next((each for each in range(start, min(start + NEARBY, len(self._events)))
                     if witnessed(event, self._events[each]) and self.before(at, each)), None)
