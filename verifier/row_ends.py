"""Finds long runs of rows that ended before another began: "Orders" in docs/formats-inquiry.md."""

from .events import Event
from .wire import Bounds

Edges = dict[object, int]
"""By scale."""


def _scales(event: Event, tick_ns: int) -> dict[object, Bounds]:
    mesh, group, truth = event.moment.scales
    stamp, era, found = event.stamp, event.moment.era, event.hindsight
    counts = event.unbroken and not (event.rewound or stamp.earlier_capture or stamp.own_clock_fault)
    scales = {("mesh", era): mesh, "true": truth, ("group", era, event.moment.group): group,
              ("hindsight", found and found.name): found and found.bounds,
              (event.issuer, event.unbroken): Bounds(stamp.counter, stamp.counter + tick_ns) if counts else None}
    return {scale: bounds for scale, bounds in scales.items() if bounds}


class RowEnds:
    """A run counts only if all its rows share one scale with the later row, so no row between has a say."""

    def __init__(self, events: list[Event], tick_ns: int) -> None:
        self._rows = [_scales(each, tick_ns) for each in events]
        ends = [{scale: bounds.latest for scale, bounds in each.items()} for each in self._rows]
        self._blocks: list[list[Edges]] = [ends]
        """For each n, the latest ends of each whole block of 2^n rows."""
        while len(ends) > 1:
            ends = [{scale: max(one[scale], other[scale]) for scale in one.keys() & other.keys()}
                    for one, other in zip(ends[::2], ends[1::2])]
            self._blocks.append(ends)

    def _largest(self, edge: int, most: int, back: int, later: int) -> int:
        own = self._rows[later]
        aligned = (edge & -edge).bit_length() if edge else len(self._blocks)
        for power in reversed(range(min(most.bit_length(), aligned))):
            ends = self._blocks[power][(edge >> power) - back]
            if any(scale in own and end + 1 < own[scale].earliest for scale, end in ends.items()):
                return 1 << power
        return 0

    def proven_from(self, first: int, end: int, later: int) -> int:
        """How many rows from `first` on, and before `end`, one block shows to have come before row `later`."""
        return self._largest(first, end - first, 0, later)

    def proven_until(self, first: int, end: int, later: int) -> int:
        """Likewise, of those that come last before `end`."""
        return self._largest(end, end - first, 1, later)
