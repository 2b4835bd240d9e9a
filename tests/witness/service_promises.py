"""Promise 6's flags, and promise 7's return to a tight bound."""
from collections.abc import Iterator
from typing import Optional

from history import EXEMPT_AFTER, LIES, Breach, Fault, History
from rows import SECOND, Edges, Told

FLAG_WITHIN = 60 * SECOND
CLEAR_WITHIN = 90 * SECOND
TIGHT_WITHIN = 120 * SECOND
TIGHT_US = 200


def percentile(values: list[float], share: float) -> Optional[float]:
    return round(sorted(values)[int(share * (len(values) - 1) + 0.5)], 1) if values else None


def half_width_us(edges: Edges) -> float:
    return (edges[1] - edges[0]) / 2000 if edges else float("inf")


def time_to_flag(history: History, lie: Fault) -> Optional[int]:
    """How long it was until a sound device was first seen to flag the liar."""
    numbers = {row.number for row in history.watches if row.device in lie.devices}
    return min((row.at - lie.since for row in history.watches if row.at >= lie.since and numbers & set(row.flagged)
                and not history.struck(LIES, row.device, row.at, row.at, EXEMPT_AFTER)), default=None)


def flags(history: History) -> Iterator[Breach]:
    device_of = {row.number: row.device for row in history.watches}
    reported = set()
    for row in history.watches:
        for number in {*row.flagged, *row.lately}:
            accused = device_of.get(number, -1)
            if history.struck(LIES, row.device, 0, row.at) or (row.device, accused) in reported:
                continue
            if not history.struck(LIES, accused, 0, row.at):
                reported.add((row.device, accused))
                yield Breach(6, "false_flag", f"device {accused} by {row}")
            elif number in row.flagged and not history.struck(LIES, accused, row.at, row.at, CLEAR_WITHIN):
                reported.add((row.device, accused))
                yield Breach(6, "not_cleared", f"device {accused} by {row}")
    for lie in history.faults:
        if lie.kind in LIES:
            took = time_to_flag(history, lie)
            if took is None or took > FLAG_WITHIN:
                yield Breach(6, "unflagged", f"{lie} was flagged after {took} ns")


def in_calm(history: History, readings: list[Told]) -> list[Told]:
    """The readings with no fault of a machine or the network, nor the mine's start, in the 120 s before them."""
    spans = [(fault.since, fault.until) for fault in history.faults if fault.kind not in LIES]
    for since, until in [(0, history.starts[0].zero), *spans]:
        readings = [row for row in readings if row.until < since or row.since >= until + TIGHT_WITHIN]
    return readings


def breaches(history: History, readings: list[Told]) -> Iterator[Breach]:
    yield from flags(history)
    width = percentile([half_width_us(row.answer.group_interval) for row in in_calm(history, readings)], 0.99)
    if width is not None and width > TIGHT_US:
        yield Breach(7, "not_tight", f"the p99 group half-width in calm is {width} us")
