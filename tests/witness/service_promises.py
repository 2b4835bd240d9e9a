"""Promise 6's flags, and promise 7's return to a tight bound."""
from collections.abc import Iterator
from typing import Optional

from history import CUTS, LIES, NEVER, Breach, Fault, History
from rows import HOLDOVER, SECOND, UNSYNCHRONIZED, Edges, Told

FLAG_WITHIN = 60 * SECOND
CLEAR_WITHIN = 90 * SECOND
TIGHT_WITHIN = 120 * SECOND
MENDED_WITHIN = 240 * SECOND


def percentile(values: list[float], share: float) -> Optional[float]:
    return round(sorted(values)[int(share * (len(values) - 1) + 0.5)], 1) if values else None


def half_width_us(edges: Edges) -> float:
    return (edges[1] - edges[0]) / 2000 if edges else float("inf")


def time_to_flag(history: History, lie: Fault) -> Optional[int]:
    """How long it was until a sound device was first seen to flag the liar."""
    numbers = {row.number for row in history.watches if row.device in lie.devices}
    return min((row.at - lie.since for row in history.watches if row.at >= lie.since and numbers & set(row.flagged)
                and not history.lied(row.device, row.at, row.at)), default=None)


def flags(history: History) -> Iterator[Breach]:
    reported = set()
    for row in history.watches:
        for number in {*row.flagged, *row.lately}:
            accused = history.device_of.get(number, -1)
            if history.struck(LIES, row.device, 0, row.at) or (row.device, accused) in reported:
                continue
            if not history.struck(LIES, accused, 0, row.at):
                reported.add((row.device, accused))
                yield Breach(6, "false_flag", f"device {accused} by {row}")
            elif number in row.flagged and not history.struck(LIES, accused, row.at, row.at, CLEAR_WITHIN):
                reported.add((row.device, accused))
                yield Breach(6, "not_cleared", f"device {accused} by {row}")
    for lie in history.faults:
        if lie.kind == "lie":
            took = time_to_flag(history, lie)
            if took is None or took > FLAG_WITHIN:
                yield Breach(6, "unflagged", f"{lie} was flagged after {took} ns")


def outside(readings: list[Told], spans: list[tuple[int, int]]) -> list[Told]:
    for since, until in spans:
        readings = [row for row in readings if row.until < since or row.since >= until]
    return readings


def troubles(history: History) -> list[Fault]:
    """The mine's start, and every fault of a machine or the network. The mine gets over a device that is destroyed."""
    return [Fault("start", frozenset(), 0, history.starts[0].zero),
            *(fault._replace(until=fault.since) if (fault.kind, fault.until) == ("empty", NEVER) else fault
              for fault in history.faults if fault.kind not in LIES)]


def in_calm(history: History, readings: list[Told]) -> list[Told]:
    """The readings with no trouble in the 120 s before them."""
    return outside(readings, [(fault.since, fault.until + TIGHT_WITHIN) for fault in troubles(history)])


def in_lasting_cuts(history: History, readings: list[Told]) -> list[Told]:
    """The readings during a clean cut, with no trouble begun or ended in the 120 s before them."""
    cuts = [fault for fault in history.faults if fault.kind == "cut"]
    changes = [(at, at + TIGHT_WITHIN) for fault in troubles(history) for at in (fault.since, fault.until)]
    return [row for row in outside(readings, changes) if any(cut.since < row.since < cut.until for cut in cuts)]


def mended(history: History, readings: list[Told]) -> list[Told]:
    """The calm readings that are also 240 s past any cut or blackout."""
    return outside(in_calm(history, readings), [(fault.since, fault.until + MENDED_WITHIN) for fault in history.faults
                                                if fault.kind in (*CUTS, "blackout")])


def owed_mine_wide(history: History, readings: list[Told]) -> list[Told]:
    """With no feeds, a blackout leaves the interval as wide as the calendars are, until the next era."""
    if any(row.answer.anchored for row in readings):
        return mended(history, readings)
    eras = [fault.since for fault in history.faults if fault.kind == "era"]
    return outside(mended(history, readings),
                   [(fault.since, min((at for at in eras if at > fault.since), default=NEVER))
                    for fault in history.faults if fault.kind == "blackout"])


def tight_again(history: History, readings: list[Told]) -> Iterator[Breach]:
    for kind, widths in (
            ("not_tight", [row.answer.group_interval for row in in_calm(history, readings)]),
            ("not_tight_in_split", [row.answer.group_interval for row in in_lasting_cuts(history, readings)]),
            ("not_tight_mine_wide", [row.answer.interval for row in owed_mine_wide(history, readings)])):
        width = percentile([half_width_us(edges) for edges in widths], 0.99)
        if width is not None and width > history.tight_us:
            yield Breach(7, kind, f"the p99 half-width is {width} us")


def service_returns(history: History, readings: list[Told]) -> Iterator[Breach]:
    owed = mended(history, readings)
    for kind, status in (("no_time", UNSYNCHRONIZED), ("needless_holdover", HOLDOVER)):
        short = [row for row in owed if row.answer.status == status]
        if len(short) > len(owed) / 100:
            yield Breach(7, kind, f"{len(short)} readings, the last being {max(short, key=lambda row: row.since)}")


def eras_spread(history: History, readings: list[Told]) -> Iterator[Breach]:
    for row in in_calm(history, readings):
        if row.answer.era != history.eras_by(row.since):
            yield Breach(7, "wrong_era", str(row))


def breaches(history: History, readings: list[Told]) -> Iterator[Breach]:
    yield from flags(history)
    yield from tight_again(history, readings)
    yield from service_returns(history, readings)
    yield from eras_spread(history, readings)
