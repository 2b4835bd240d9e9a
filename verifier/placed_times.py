"""Works out the time that each row prints: "A row's time" in docs/formats-inquiry.md."""

from collections import defaultdict
from collections.abc import Iterable

from .civil import utc_is_known
from .events import Event
from .wire import Bounds

Scale = dict[int, Bounds]
"""Where some rows lie on one clock. A row is after each that ends before it begins."""


def _scales(events: list[Event], gaps: list[Bounds | None]) -> list[Scale]:
    scales: dict[object, Scale] = defaultdict(dict)
    counts = [bool(event.answer.rough) and not event.doubt for event in events]
    for row, (event, gap) in enumerate(zip(events, gaps)):
        if not counts[row]:
            continue
        answer, counter = event.answer, event.stamp.counter
        if answer.true_interval:
            scales["true"][row] = answer.true_interval
        if answer.group_interval:
            scales["group", event.moment.era, answer.group][row] = answer.group_interval
        if event.hindsight:
            scales["hindsight", event.hindsight.name][row] = event.hindsight.bounds
        if not (event.rewound or event.stamp.earlier_capture or event.stamp.own_clock_fault):
            scales["counter", event.issuer][row] = Bounds(counter, counter)
        if gap and counts[row - 1] and not gap.earliest <= 0 <= gap.latest:
            scales[row] = {row - 1: Bounds(0, 0), row: gap}
    return list(scales.values())


def _raised(scales: Iterable[Scale], least: list[int], most: list[int]) -> list[int]:
    """Each value is at least those of the rows that it is after, unless that is past its most."""
    values, rose = list(least), True
    # At one mark, a beginning comes before an end.
    sweeps = [sorted((at, is_end, row) for row, span in scale.items() for is_end, at in enumerate(span))
              for scale in scales]
    while rose:
        rose = False
        for sweep in sweeps:
            reached = -2**63
            for _, is_end, row in sweep:
                if is_end:
                    reached = max(reached, values[row])
                elif min(reached, most[row]) > values[row]:
                    values[row], rose = min(reached, most[row]), True
        sweeps.reverse()
    return values


def shown_bounds(event: Event) -> Bounds | None:
    """Those on true time, if it has any."""
    answer = event.answer
    return answer.rough if answer.anchored else answer.true_interval or answer.rough or event.estimate


def is_utc(event: Event) -> bool:
    """Whether true time is proven to be within its `shown_bounds`."""
    answer, shown = event.answer, shown_bounds(event)
    return bool(shown and (answer.anchored or answer.true_interval) and not event.doubt
                and not event.stamp.may_be_a_retry and utc_is_known(shown.latest))


def reach(at: int, bounds: Bounds) -> int:
    return max(at - bounds.earliest, bounds.latest - at)


def _room(event: Event, version: int) -> tuple[Bounds, Bounds]:
    """Its time stays inside the first, and its half-width reaches both edges of the second."""
    own, shown = event.answer.rough or event.estimate or Bounds(0, 0), shown_bounds(event)
    tightest = shown if shown and own.earliest <= shown.earliest and shown.latest <= own.latest else own
    if version > 7:
        return own, tightest if is_utc(event) else own
    found = event.hindsight
    if (not found or found.width >= tightest.latest - tightest.earliest
            or not own.earliest <= sum(found.bounds) // 2 <= own.latest):
        return own, tightest
    return Bounds(max(own.earliest, found.bounds.earliest), min(own.latest, found.bounds.latest)), found.bounds


def is_printed_as_utc(event: Event, placed: Bounds, version: int) -> bool:
    """From version 8, that goes by the row alone."""
    shown, own = shown_bounds(event), _room(event, version)[1] if version > 7 else placed
    return bool(shown and is_utc(event) and reach(sum(own) // 2, shown) // 2 <= reach(sum(own) // 2, own))


def prints_hindsight(event: Event) -> bool:
    """In a bundle of version 0.7."""
    return event.hindsight is not None and _room(event, 7)[1] == event.hindsight.bounds


def placed_times(events: list[Event], gaps: list[Bounds | None], version: int) -> list[Bounds | None]:
    """Each row's time is the middle of these. `gaps` are against the row above."""
    found = [event.answer.rough or event.estimate for event in events]
    rooms = [_room(each, version) for each in events]
    ranges, tightest = [each for each, _ in rooms], [each for _, each in rooms]
    scales = _scales(events, gaps)
    mirrored = ({row: Bounds(-span.latest, -span.earliest) for row, span in scale.items()} for scale in scales)
    negated = _raised(mirrored, [-each.latest for each in ranges], [-each.earliest for each in ranges])
    latest = [-each for each in negated]
    times = _raised(scales, [min(sum(each) // 2, most) for each, most in zip(tightest, latest)], latest)
    return [known and Bounds(at - reach(at, each), at + reach(at, each))
            for known, at, each in zip(found, times, tightest)]
