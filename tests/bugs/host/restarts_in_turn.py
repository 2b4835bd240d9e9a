"""Restarting every daemon in turn widens nobody else by more than half, and each is tight again within 15 s."""

import math
import signal
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median

from rig import Mine, require

SIZE = 7
TIGHT_WITHIN_S = 15
Widths = dict[int, list[float]]


def half_width(mine: Mine, number: int) -> float:
    interval = mine.client(number).now().interval
    return interval.half_width_ns if interval else math.inf


def watch(mine: Mine, widths: Widths, done: Callable[[], bool], tight_from: list[float]) -> None:
    """A device that is still narrowing after its own start has not been widened."""
    while not done():
        for number in (each for each in range(SIZE) if time.monotonic() > tight_from[each]):
            widths.setdefault(number, []).append(half_width(mine, number))
        time.sleep(0.1)


def widest(widths: list[float]) -> float:
    """Over any ten seconds, so that a host which is late for a moment does not count."""
    return max(median(widths[first:first + 100]) for first in range(0, max(len(widths) - 100, 1), 10))


def case(folder: Path) -> None:
    mine = Mine(folder, SIZE, reach=4)
    mine.settle()
    time.sleep(30)
    calm: Widths = {}
    restarting: Widths = {}
    end = time.monotonic() + 30
    tight_from = [0.0] * SIZE
    watch(mine, calm, lambda: time.monotonic() > end, tight_from)
    limit = 1.5 * max(map(widest, calm.values()))
    for number in range(SIZE):
        tight_from[number] = math.inf
        mine.running[number].send_signal(signal.SIGTERM)
        watch(mine, restarting, lambda: mine.running[number].poll() is not None, tight_from)
        end = tight_from[number] = time.monotonic() + TIGHT_WITHIN_S
        mine.start(number)
        watch(mine, restarting, lambda: time.monotonic() > end or half_width(mine, number) <= 200_000, tight_from)
        require(time.monotonic() <= end, f"device {number} is not tight 15 s after its start")
    worst = max(map(widest, restarting.values()))
    require(worst <= 4 * limit, f"restarts keep a device at {worst} ns, over six times its calm width")
    for number, widths in restarting.items():
        require(widest(widths) <= limit, f"device {number} is widened to {widest(widths)} ns, over {limit}")
