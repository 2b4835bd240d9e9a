"""Bounds the true time between two stamps: "What `compare` proves" in docs/inquiry.md."""

from .events import Event
from .roster import Terms
from .wire import SECOND, Bounds

TIMELINE_PPB = 480_000
COUNTER_MEMORY = 54 * SECOND


def _in_true_time(least: int, most: int, ppb: int) -> Bounds:
    """From a span on a scale that runs within `ppb` of true time."""
    rates = (SECOND - ppb, SECOND + ppb)
    return Bounds(min(least * SECOND // rate for rate in rates), max(-(-most * SECOND // rate) for rate in rates))


def gap(first: Event, second: Event, terms: Terms) -> Bounds | None:
    """The second's true time less the first's. None if they share no scale, or their scales disagree."""
    a, b = first.stamp.answer, second.stamp.answer
    same_era = first.stamp.era == second.stamp.era
    scales = [(a.true_interval, b.true_interval, 0)]
    if same_era:
        scales.append((a.interval, b.interval, TIMELINE_PPB))
    if same_era and a.group == b.group:
        scales.append((a.group_interval, b.group_interval, TIMELINE_PPB))
    gaps = [_in_true_time(to.earliest - start.latest, to.latest - start.earliest, ppb)
            for start, to, ppb in scales if start and to]
    counted = second.stamp.counter - first.stamp.counter
    if first.issuer == second.issuer and (not gaps or abs(counted) <= COUNTER_MEMORY):
        gaps.append(_in_true_time(counted - terms.tick_ns, counted + terms.tick_ns, terms.offset_ppb))
    if not gaps:
        return None
    overlap = Bounds(max(each.earliest for each in gaps), min(each.latest for each in gaps))
    return overlap if overlap.earliest <= overlap.latest else None


def surely_before(first: Event, second: Event, terms: Terms) -> bool:
    found = None if first.doubt or second.doubt else gap(first, second, terms)
    return found is not None and found.earliest > 0
