"""Promises 1, 2, 3 and 5. A breach is reported only if it holds wherever in their brackets the readings fell."""
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from typing import Optional

from history import Breach
from rows import SECOND, TICK, UNSYNCHRONIZED, Edges, Told

PER_SLEW = 2000  # 500 ppm is one part in this many.
ROUNDING = 2
ANCHORED_GAP = SECOND


def conflicts(intervals: list[tuple[Told, tuple[int, int]]]) -> Iterator[str]:
    """Finds intervals that no line with a rate of 1 +- 500 ppm can join.

    The line is at least `earliest` by the end of a bracket, and at most `latest` at its start. Going forward in time,
    the best floor so far rises at the slowest rate, and the best ceiling at the fastest.
    """
    edges = [(row.until, True, earliest, row) for row, (earliest, _) in intervals]
    edges += [(row.since, False, latest, row) for row, (_, latest) in intervals]
    edges.sort(key=lambda edge: edge[0])
    floor: Optional[tuple[int, Told]] = None
    ceiling: Optional[tuple[int, Told]] = None
    for at, is_floor, value, row in edges:
        slow = value * PER_SLEW - at * (PER_SLEW - 1)
        fast = slow - 2 * at
        if is_floor:
            if ceiling and fast > ceiling[0]:
                yield f"{(fast - ceiling[0]) // PER_SLEW} ns apart: {ceiling[1]} and {row}"
                ceiling = None
            if not floor or slow > floor[0]:
                floor = (slow, row)
        else:
            if floor and slow < floor[0]:
                yield f"{(floor[0] - slow) // PER_SLEW} ns apart: {floor[1]} and {row}"
                floor = None
            if not ceiling or fast < ceiling[0]:
                ceiling = (fast, row)


def one_time_line(readings: list[Told]) -> Iterator[Breach]:
    for evidence in conflicts([(row, row.answer.interval) for row in readings if row.answer.interval]):
        yield Breach(1, "time_line", evidence)


def group_time_lines(readings: list[Told]) -> Iterator[Breach]:
    groups = defaultdict(list)
    for row in readings:
        if row.answer.group_interval:
            groups[row.answer.group].append((row, row.answer.group_interval))
    for intervals in groups.values():
        for evidence in conflicts(intervals):
            yield Breach(1, "group_time_line", evidence)


def misses_true_time(row: Told, edges: Edges) -> bool:
    return edges is not None and (edges[0] > row.until or edges[1] < row.since)


def true_time_inside(readings: list[Told]) -> Iterator[Breach]:
    """Somebody is taken to say `anchored` throughout a gap of up to a second between two who did."""
    anchored = sorted((row.until, row.since) for row in readings
                      if row.answer.anchored and row.until - row.since < ANCHORED_GAP)
    ends = [until for until, _ in anchored]

    def amid_anchored(row: Told) -> bool:
        before, after = bisect_right(ends, row.since) - 1, bisect_right(ends, row.until)
        while after < len(anchored) and anchored[after][1] < row.until:
            after += 1
        return before >= 0 and after < len(anchored) and all(
            ends[index + 1] - ends[index] <= ANCHORED_GAP for index in range(before, after))

    for row in readings:
        if misses_true_time(row, row.answer.true_interval):
            yield Breach(2, "true_bounds", str(row))
        if misses_true_time(row, row.answer.interval) and (row.answer.anchored or amid_anchored(row)):
            yield Breach(2, "anchored", str(row))


def steady_in_one_boot(clock: list[tuple[Told, int]]) -> Iterator[Breach]:
    clock = sorted(clock, key=lambda reading: reading[0].answer.counter)
    for (first, before), (second, after) in zip(clock, clock[1:]):
        counted = second.answer.counter - first.answer.counter
        if abs(after - before - counted) > counted // PER_SLEW + ROUNDING:
            yield Breach(3, "rate_counter", f"{after - before - counted} ns off: {first} then {second}")
    for evidence in conflicts([(row, (time - ROUNDING, time + TICK + ROUNDING)) for row, time in clock]):
        yield Breach(3, "rate_true", evidence)


def never_backward(clock: list[tuple[Told, int]]) -> Iterator[Breach]:
    finished = sorted(clock, key=lambda reading: reading[0].until, reverse=True)
    highest: Optional[tuple[Told, int]] = None
    for row, time in sorted(clock, key=lambda reading: reading[0].since):
        while finished and finished[-1][0].until < row.since:
            done = finished.pop()
            highest = done if not highest or done[1] > highest[1] else highest
        if highest and time < highest[1]:
            yield Breach(3, "backward", f"by {highest[1] - time} ns: {highest[0]} then {row}")
            highest = None


def clocks(readings: list[Told]) -> Iterator[Breach]:
    devices: dict[int, dict[int, list[tuple[Told, int]]]] = defaultdict(lambda: defaultdict(list))
    for row in readings:
        if row.answer.time is not None:
            devices[row.device][row.answer.boot].append((row, row.answer.time))
    for boots in devices.values():
        yield from never_backward([reading for clock in boots.values() for reading in clock])
        for clock in boots.values():
            yield from steady_in_one_boot(clock)


def well_formed(readings: list[Told]) -> Iterator[Breach]:
    for row in readings:
        answer = row.answer
        pairs = (answer.interval, answer.group_interval, answer.true_interval)
        if ((answer.status == UNSYNCHRONIZED) != (answer.interval is None) or (answer.anchored and not answer.interval)
                or any(pair[0] > pair[1] for pair in pairs if pair)):
            yield Breach(5, "malformed", str(row))
        elif answer.interval and (answer.time is None or not answer.interval[0] <= answer.time <= answer.interval[1]):
            yield Breach(3, "time_outside", str(row))


def one_era_in_a_boot(readings: list[Told]) -> Iterator[Breach]:
    first: dict[tuple[int, int], Told] = {}
    for row in sorted(readings, key=lambda row: row.answer.counter):
        earlier = first.setdefault((row.device, row.answer.boot), row)
        if earlier.answer.era != row.answer.era:
            first[row.device, row.answer.boot] = row
            yield Breach(3, "era_changed", f"{earlier} and {row}")


def breaches(readings: list[Told]) -> Iterator[Breach]:
    for check in (group_time_lines, clocks, well_formed, one_era_in_a_boot):
        yield from check(readings)
    for era in sorted({row.answer.era for row in readings}):
        for check in (one_time_line, true_time_inside):
            yield from check([row for row in readings if row.answer.era == era])
