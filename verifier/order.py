"""Bounds the true time between two stamps: "What `compare` proves" in docs/formats-inquiry.md."""

from collections.abc import Iterator
from typing import NamedTuple

from .carry import TIMELINE_PPB, freedom, stretched
from .events import Event
from .roster import Terms
from .trails import Moment
from .wire import SECOND, Bounds

COUNTER_MEMORY = 54 * SECOND
BEFORE, AFTER, CANNOT_TELL = "before", "after", "cannot tell"
Gaps = list[tuple[Bounds, str]]


class Comparison(NamedTuple):
    order: str = CANNOT_TELL
    gap: Bounds | None = None
    """The second's true time less the first's."""
    basis: str = ""


def _by_scales(first: Moment, second: Moment) -> Iterator[tuple[Bounds, str]]:
    same_era = first.era == second.era
    shared = (same_era, same_era and first.group == second.group, True)
    for start, end, alike, basis in zip(first.scales, second.scales, shared, ("mine-wide", "group", "true time")):
        if alike and start and end:
            ppb = 0 if basis == "true time" else TIMELINE_PPB + 1000
            yield stretched(end.earliest - start.latest, end.latest - start.earliest, ppb), basis


def _counted(start: Moment, end: Moment, terms: Terms) -> Bounds:
    span = end.counter - start.counter
    return stretched(span - terms.tick_ns, span + terms.tick_ns, freedom(terms, True, True).slope)


def _by_notes(first: Event, second: Event, terms: Terms) -> Gaps:
    """From the first to a landmark by its counter, across by a shared scale, and on to the second."""
    out_terms, back_terms = (
        terms._replace(offset_ppb=terms.offset_ppb + max((note.excess for note in each.notes), default=0))
        for each in (first, second))
    outs = [(each, _counted(first.moment, each, out_terms)) for each in first.landmarks]
    backs = [(each, _counted(each, second.moment, back_terms)) for each in second.landmarks]
    ways = [(out, back) for out in outs for back in [(second.moment, Bounds(0, 0)), *backs]]
    ways += [((first.moment, Bounds(0, 0)), back) for back in backs]
    return [(Bounds(out[0] + across[0] + back[0], out[1] + across[1] + back[1]), "notes")
            for (start, out), (end, back) in ways for across, _ in _by_scales(start, end)]


def _overlap(gaps: Gaps) -> Comparison:
    """Scales that contradict each other prove nothing."""
    gap = Bounds(max(each.earliest for each, _ in gaps), min(each.latest for each, _ in gaps)) if gaps else None
    if not gap or gap.earliest > gap.latest:
        return Comparison()
    return Comparison(BEFORE if gap.earliest > 0 else AFTER if gap.latest < 0 else CANNOT_TELL, gap,
                      min(gaps, key=lambda each: each[0].latest - each[0].earliest)[1])


def _rests_on_calendars(first: Event, second: Event, gap: Bounds) -> bool:
    """No counter or group outlasts a blackout, and true time owes nothing to calendars."""
    if (first.seam is not None and first.seam == second.seam or first.moment.era != second.moment.era
            or first.issuer.boot == second.issuer.boot):
        return False
    groups = [{moment.group for moment in (each.moment, *each.landmarks)} - {0} for each in (first, second)]
    return (gap, "true time") not in _by_scales(first.moment, second.moment) and groups[0].isdisjoint(groups[1])


def between(first: Moment, second: Moment) -> Bounds | None:
    return _overlap(list(_by_scales(first, second))).gap


def compare(first: Event, second: Event, terms: Terms, tied: tuple[Bounds, str] | None = None) -> Comparison:
    """`tied` is the gap by trails, which counts only where it is the narrowest."""
    if first.doubt or second.doubt:
        return Comparison()
    found = _of_stamps(first, second, terms, tied)
    if not (first.stamp.may_be_a_retry or second.stamp.may_be_a_retry):
        return found
    # Such an event may be any time before its stamp, so it can only be shown to have come first.
    return Comparison(CANNOT_TELL if (second if found.order == BEFORE else first).stamp.may_be_a_retry else found.order)


def _of_stamps(first: Event, second: Event, terms: Terms, tied: tuple[Bounds, str] | None) -> Comparison:
    gaps = [*_by_scales(first.moment, second.moment), *_by_notes(first, second, terms)]
    if (start := first.hindsight) and (end := second.hindsight) and start.name == end.name:
        gaps.append((stretched(end.bounds.earliest - start.bounds.latest, end.bounds.latest - start.bounds.earliest,
                               TIMELINE_PPB + 1000), "notes"))
    one_counter = first.issuer == second.issuer and not any(
        each.stamp.own_clock_fault or each.stamp.earlier_capture or each.rewound for each in (first, second))
    unbroken = first.unbroken and first.unbroken.earliest <= second.stamp.counter <= first.unbroken.latest
    if one_counter and (abs(second.stamp.counter - first.stamp.counter) <= COUNTER_MEMORY or not gaps and unbroken):
        gaps.append((_counted(first.moment, second.moment, terms), "counter"))
    if tied and all(tied[0].latest - tied[0].earliest < most - least for (least, most), _ in gaps):
        return _overlap([*gaps, tied])
    found = _overlap(gaps)
    return found._replace(basis="calendars") if found.gap and _rests_on_calendars(first, second, found.gap) else found


def witnessed(earlier: Event, later: Event) -> bool:
    """Whether neighbours held the earlier record before the later stamp's instant."""
    return _overlap(list(_by_scales(earlier.witnessed, later.witnessed))).order == BEFORE
