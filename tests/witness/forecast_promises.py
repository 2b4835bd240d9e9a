"""Promise 5 for `wait`: a GO is within its limit, and stays so for as long as it is assured."""
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator

from history import Breach, History
from rows import Told


def breaches(history: History, readings: list[Told]) -> Iterator[Breach]:
    """Goes by the device's own counter. An assurance ends with its boot, at a pause, and on leaving its group."""
    boots: dict[tuple[int, int], list[Told]] = defaultdict(list)
    for row in sorted(readings, key=lambda row: row.answer.counter):
        boots[row.device, row.answer.boot].append(row)
    for go in history.assurances:
        if history.lied(go.device, go.at, go.at + go.lasts):
            continue
        if go.width is None or go.width > 2 * go.limit:
            yield Breach(5, "false_go", str(go))
        later = boots[go.device, go.boot]
        first = bisect_left(later, go.counter, key=lambda row: row.answer.counter)
        end = bisect_right(later, go.counter + go.lasts, key=lambda row: row.answer.counter)
        for row in later[first:end]:
            edges = row.answer.group_interval if go.group else row.answer.interval
            if (go.group and edges and row.answer.group != go.group) or history.struck(
                    ["pause"], go.device, min(go.at, row.since), row.until):
                break
            if not edges or edges[1] - edges[0] > 2 * go.limit:
                yield Breach(5, "assurance_broken", f"{go} then {row}")
                break
